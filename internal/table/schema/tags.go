package schema

import (
	"maps"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	maxTags           = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// TagSet maps a table's tag keys to their values.
type TagSet map[string]string

// Add sets tags in s, and checks the resulting count.
func (s TagSet) Add(tags []Tag) error {
	for _, tag := range tags {
		s[tag.Key] = tag.Value
	}
	if len(s) > maxTags {
		return item.ValidationErrorf("Number of Tags exceed the current limit for the provided ResourceArn")
	}
	return nil
}

// ListTags returns the tags in key order, never nil.
func (s TagSet) ListTags() []Tag {
	tags := []Tag{}
	for _, key := range slices.Sorted(maps.Keys(s)) {
		tags = append(tags, Tag{key, s[key]})
	}
	return tags
}

// RequiresToken reports whether s turns on catalog.Table.RequiresToken.
func (s TagSet) RequiresToken() bool {
	return strings.EqualFold(s[catalog.RequireTokenTag], "true")
}

func checkTags(tags []Tag) error {
	var c constraints
	isSeen := map[string]bool{}
	for i, tag := range tags {
		c.checkText(formatMemberPrefix("tags", i)+"key", tag.Key, 1, maxTagKeyLength)
		c.checkText(formatMemberPrefix("tags", i)+"value", tag.Value, 0, maxTagValueLength)
		switch err := c.getError(); {
		case err != nil:
			return err
		case isSeen[tag.Key]:
			return item.ValidationErrorf("Duplicate Tag Keys provided as input: Duplicate Tag Key found %s", tag.Key)
		case strings.HasPrefix(tag.Key, "aws:"):
			return item.ValidationErrorf("Tag Key cannot be prefixed with aws:, Key: %s", tag.Key)
		case tag.Key == catalog.RequireTokenTag && !strings.EqualFold(tag.Value, "true") && !strings.EqualFold(tag.Value, "false"):
			return item.ValidationErrorf("The value of tag %s must be true or false, not '%s'", tag.Key, tag.Value)
		}
		isSeen[tag.Key] = true
	}
	return TagSet{}.Add(tags)
}

// Validate reports the faults that are visible without the table.
func (r *TagResourceRequest) Validate() error {
	var c constraints
	if !c.checkPresent("tags", r.Tags != nil) {
		return c.getError()
	}
	return checkTags(r.Tags)
}

// Validate reports the faults that are visible without the table.
func (r *UntagResourceRequest) Validate() error {
	var c constraints
	c.checkPresent("tagKeys", r.TagKeys != nil)
	for _, key := range r.TagKeys {
		c.checkText("tagKeys", key, 1, maxTagKeyLength)
	}
	return c.getError()
}
