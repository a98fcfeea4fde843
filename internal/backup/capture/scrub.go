package capture

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
)

const (
	scrubBytesPerSecond = 1 << 20
	scrubBurstBytes     = 256 << 20
	// A smaller file counts as minScrubFileBytes, which bounds the requests.
	minScrubFileBytes = 64 << 10
)

// scrubber selects the files whose checksums an audit verifies. Each pass over the
// files continues where the budget of the previous one ended.
type scrubber struct {
	budget *rate.Limiter
	// fileCount files were offered in this pass, and the one at nextIndex is the next to read.
	fileCount, nextIndex int
}

func newScrubber() scrubber {
	return scrubber{budget: rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)}
}

func (s *scrubber) startPass() {
	if s.nextIndex >= s.fileCount {
		s.nextIndex = 0
	}
	s.fileCount = 0
}

func (s *scrubber) shouldRead(file archive.File) bool {
	isSelected := s.fileCount == s.nextIndex && s.budget.AllowN(time.Now(), int(min(max(file.Size, minScrubFileBytes), scrubBurstBytes)))
	s.fileCount++
	if isSelected {
		s.nextIndex++
	}
	return isSelected
}
