package blob

import (
	"context"
	"os"
	"path/filepath"
)

// maxLinkCount ends the count in a cycle of links.
const maxLinkCount int = 255

func (d *directory) CountLinks(ctx context.Context) (int, error) {
	return callFileSystem(ctx, d, 0, func() (int, error) { return addLinkCount(filepath.Clean(d.root), 0), nil })
}

// addLinkCount adds to count the symbolic links in name and in their targets.
func addLinkCount(name string, count int) int {
	parent := filepath.Dir(name)
	if parent == name || count >= maxLinkCount {
		return count
	}
	count = addLinkCount(parent, count)
	target, err := os.Readlink(name)
	if err != nil {
		return count
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(resolveLinks(parent), target)
	}
	return addLinkCount(filepath.Clean(target), count+1)
}
