package schema

import (
	"encoding/json"
	"maps"
	"regexp"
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

// tagTextPattern matches the characters that a tag's key or value may have.
var tagTextPattern = regexp.MustCompile(`^[\p{L}\p{Z}\p{N}_.:/=+\-@]*$`)

// UnmarshalJSON refuses a tag with no Value, which differs from an empty one.
func (t *Tag) UnmarshalJSON(data []byte) error {
	var members struct {
		Key   string
		Value *string
	}
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	var c constraints
	c.checkPresent("tags.member.value", members.Value != nil)
	*t = Tag{Key: members.Key, Value: getOrDefault(members.Value, "")}
	return c.getError()
}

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
		tags = append(tags, Tag{Key: key, Value: s[key]})
	}
	return tags
}

// checkReservedTag refuses a misspelled tag, which would silently have no effect.
func checkReservedTag(tag Tag) error {
	if reserved := catalog.ListReservedTags(); !slices.Contains(reserved, tag.Key) {
		return item.ValidationErrorf("Unknown tag %s: the prefix %s is reserved for %s", tag.Key, catalog.ReservedTagPrefix, strings.Join(reserved, ", "))
	}
	if _, ok := catalog.ParseTagValue(tag.Value); !ok {
		return item.ValidationErrorf("The value of tag %s must be true or false, not '%s'", tag.Key, tag.Value)
	}
	return nil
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
		case !tagTextPattern.MatchString(tag.Key):
			return item.ValidationErrorf("The Tag Key provided is invalid, Key: %s", tag.Key)
		case !tagTextPattern.MatchString(tag.Value):
			return item.ValidationErrorf("The Tag Value provided is invalid, Value: %s", tag.Value)
		case isSeen[tag.Key]:
			return item.ValidationErrorf("Duplicate Tag Keys provided as input: Duplicate Tag Key found %s", tag.Key)
		case strings.HasPrefix(tag.Key, "aws:"):
			return item.ValidationErrorf("Tag Key cannot be prefixed with aws:, Key: %s", tag.Key)
		case strings.HasPrefix(strings.ToLower(strings.TrimSpace(tag.Key)), catalog.ReservedTagPrefix):
			if err := checkReservedTag(tag); err != nil {
				return err
			}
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
