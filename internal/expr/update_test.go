package expr

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

var updateResults = map[string]item.Item{
	"SET a = :1, o = :a, zz = :true":                                         modifyStored(`{"a":{"N":"1"},"o":{"S":"a"},"zz":{"BOOL":true}}`),
	"set n = t, t = n":                                                       modifyStored(`{"n":{"BOOL":true},"t":{"N":"5"}}`),
	"SET n = n - :10, o = (:1 + n)":                                          modifyStored(`{"n":{"N":"-5"},"o":{"N":"6"}}`),
	"SET o = if_not_exists(o, :1) + :2":                                      modifyStored(`{"o":{"N":"3"}}`),
	"SET n = if_not_exists(n, absent)":                                       stored,
	"SET o = list_append(if_not_exists(o, :list), :list)":                    modifyStored(`{"o":{"L":[{"S":"c"},{"S":"c"}]}}`),
	"SET m.a = m.k REMOVE m.k, m.ss":                                         modifyStored(`{"m":{"M":{"a":{"N":"1"}}}}`),
	"SET l[2].k = :a REMOVE l[0], l[1], l[2].j":                              modifyStored(`{"l":{"L":[{"M":{"k":{"S":"a"}}}]}}`),
	"SET l[2147483647] = :1, l[3] = :3, l[1] = l[0] REMOVE l[2], l[0], l[4]": modifyStored(`{"l":{"L":[{"S":"a"},{"N":"3"},{"N":"1"}]}}`),
	"REMOVE n, #status, absent, m.absent, l[9]":                              modifyStored(`{}`, "n", "status"),
	"ADD n :2, o :1, ss :setBC, p :setA":                                     modifyStored(`{"n":{"N":"7"},"o":{"N":"1"},"ss":{"SS":["a","b","c"]},"p":{"SS":["a"]}}`),
	"DELETE m.ss :setBA ADD m.k :1":                                          modifyStored(`{"m":{"M":{"k":{"N":"2"}}}}`),
	"DELETE ss :setBC, absent :setA":                                         modifyStored(`{"ss":{"SS":["a"]}}`),
	"DELETE ss :setBA":                                                       modifyStored(`{}`, "ss"),
}

func TestUpdateEvaluation(t *testing.T) {
	for text, expected := range updateResults {
		t.Run(text, func(t *testing.T) {
			actual, err := mustCompile(t, newInput(kindUpdate, text)).Update.Apply(stored)
			if err != nil {
				t.Fatal(err)
			}
			assertItem(t, actual, expected)
			assertItem(t, stored, mustDecodeItem(storedJSON))
		})
	}
}

func TestUpdateErrorsThatDependOnTheItem(t *testing.T) {
	for expected, texts := range map[string][]string{
		invalidPathMessage:      {"SET absent.k = :1", "SET m[0] = :1", "SET l.k = :1", "SET l[9].k = :1", "REMOVE absent[0]", "ADD s.k :1", "DELETE m.a.b :setA"},
		wrongTypeMessage:        {"SET n = s + :1", "SET n = :1 - ns", "SET l = list_append(ss, :list)", "ADD s :1", "ADD l :1", "ADD ns :setA", "DELETE l :setA"},
		missingAttributeMessage: {"SET n = absent", "SET n = :1 + absent", "SET l = list_append(absent, :list)", "SET n = if_not_exists(absent, m.absent)"},
		"38 significant digits": {"SET n = n + :huge", "ADD n :huge"},
	} {
		for _, text := range texts {
			t.Run(text, func(t *testing.T) {
				_, err := mustCompile(t, newInput(kindUpdate, text)).Update.Apply(stored)
				assertValidationError(t, err, expected)
			})
		}
	}
}

func newUpdateInput(text string, value item.Value) *Input {
	return &Input{Update: &text, Values: item.Item{{Name: ":v", Value: value}}}
}

func TestUpdateDepthIncludesTheTargetPath(t *testing.T) {
	deepest := item.Null()
	for range item.MaxDepth - 1 {
		deepest = item.List(deepest)
	}
	if _, err := mustCompile(t, newUpdateInput("SET m = :v", deepest)).Update.Apply(stored); err != nil {
		t.Error(err)
	}
	_, err := mustCompile(t, newUpdateInput("SET m.k = :v", deepest)).Update.Apply(stored)
	assertValidationError(t, err, tooDeepMessage)
}

func TestUpdateSizeLimits(t *testing.T) {
	half := item.String(strings.Repeat("x", item.MaxSize/2-2))
	mustCompile(t, newUpdateInput("SET m.k = :v, l[0].k = if_not_exists(n, :v) REMOVE s", half))
	_, err := compileTwice(t, newUpdateInput("SET m.kk = :v, l[0].k = if_not_exists(n, :v)", half))
	assertValidationError(t, err, tooLargeMessage)

	for _, text := range []string{"SET m.a = l, m.b = l, m.c = l", "SET l = list_append(l, list_append(l, l))"} {
		_, err = mustCompile(t, &Input{Update: &text}).Update.Apply(stored.With("l", item.List(half)))
		assertValidationError(t, err, tooLargeMessage)
	}
}

func TestOnlySetAndAddCreateAnItem(t *testing.T) {
	for text, expected := range map[string]bool{"SET a = n": true, "REMOVE a ADD b :1": true, "REMOVE a.b DELETE c :setA": false} {
		if actual := mustCompile(t, newInput(kindUpdate, text)).Update.CreatesItem(); actual != expected {
			t.Errorf("%s: CreatesItem = %t", text, actual)
		}
	}
}

func TestProjectTargets(t *testing.T) {
	update := mustCompile(t, newInput(kindUpdate, "SET m.k = n, o = :1, l[9] = :1 REMOVE l[0], t")).Update
	updated, err := update.Apply(stored)
	if err != nil {
		t.Fatal(err)
	}
	assertItem(t, update.ProjectTargets(stored), mustDecodeItem(`{"m":{"M":{"k":{"N":"1"}}},"l":{"L":[{"S":"a"}]},"t":{"BOOL":true}}`))
	assertItem(t, update.ProjectTargets(updated), mustDecodeItem(`{"m":{"M":{"k":{"N":"5"}}},"l":{"L":[{"N":"2"}]},"o":{"N":"1"}}`))
	assertItem(t, update.ProjectTargets(mustDecodeItem(`{"m":{"M":{}}}`)), nil)
}

func TestProjection(t *testing.T) {
	for text, expected := range map[string]string{
		"#status, n, absent":         `{"n":{"N":"5"},"status":{"S":"a"}}`,
		"l[2].k, l[7], l[0], m.k":    `{"l":{"L":[{"S":"a"},{"M":{"k":{"N":"1"}}}]},"m":{"M":{"k":{"N":"1"}}}}`,
		"m.absent, l[2].absent, n.k": `{}`,
		"ss[0], m[0], l.k":           `{}`,
	} {
		t.Run(text, func(t *testing.T) {
			projection := mustCompile(t, newInput(kindProjection, text)).Projection
			assertItem(t, projection.Apply(stored), mustDecodeItem(expected))
			assertItem(t, projection.Apply(nil), nil)
		})
	}
}
