package source

import (
	"slices"
	"testing"
)

func TestHiddenDirectoriesAreReadOnlyIfThePrefixNamesThem(t *testing.T) {
	location := newLocation(t, map[string]string{
		"in/a.csv": "x", "in/_2027/b.csv": "x", "in/.checkpoints/a.csv": "x", "in/_temporary/0/a.csv": "x", "in/_spark_metadata/0": "x", "in/.checkpoints/.git/c": "x",
	})
	for prefix, expected := range map[string][]string{
		"": {"in/_2027/b.csv", "in/a.csv"}, "in/": {"in/_2027/b.csv", "in/a.csv"}, "in/_": {"in/_2027/b.csv"},
		"in/.checkpoints": {"in/.checkpoints/a.csv"}, "in/_temporary/0/": {"in/_temporary/0/a.csv"},
	} {
		listing, err := ListFiles(t.Context(), location, prefix)
		if err != nil || !slices.EqualFunc(listing.Files, expected, func(file File, name string) bool { return file.Name == name }) {
			t.Errorf("prefix %q has the files %v, error %v; expected %v", prefix, listing.Files, err, expected)
		}
	}
}
