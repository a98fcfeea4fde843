package source

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestCSVValuesAreKept(t *testing.T) {
	listed := Options{Format: FormatCSV, Compression: CompressionNone, HeaderList: []string{"id", "note"}}
	for _, testCase := range []struct {
		content  string
		options  Options
		expected []string // The note of each item, whose ids are a1, a2 and so on.
	}{
		{"id,note\r\na1,\"a\r\nb\"\r\n", csvOptions, []string{`a\r\nb`}},
		{"id,note\ra1,\"a\rb\r\r\n\"\"\r\"\ra2,c", csvOptions, []string{`a\rb\r\r\n\"\r`, "c"}},
		{"id,note\na1,\"" + strings.Repeat("\r\n", bufferBytes) + "\"\n", csvOptions, []string{strings.Repeat(`\r\n`, bufferBytes)}},
		{",id,note\n0,a1,x\n17,a2,y\n", csvOptions, []string{"x", "y"}},
		{"id,note\na1,ID\na2,id\n", csvOptions, []string{"ID", "id"}},
		{"id,note\na1,x\nID, Note\na2,y\n", csvOptions, []string{"x", "y"}},
		{"a1;12,50\na2;7\n", listed, []string{"12,50", "7"}},
		{"a1\tx\n", listed, []string{"x"}},
		{"a1,2027-01-08 14:30\n", listed, []string{"2027-01-08 14:30"}},
		{"id;note\na1;12,50\n", listed, []string{"12,50"}},
		{"ID,Note\na1,x\n", listed, []string{"x"}},
	} {
		expected := ""
		for i, note := range testCase.expected {
			expected += fmt.Sprintf(`{"id":{"S":"a%d"},"note":{"S":"%s"}}`+"\n", i+1, note)
		}
		if actual, err := readItems(t.Context(), newLocation(t, map[string]string{"file": testCase.content}), "", testCase.options); err != nil || actual != expected {
			t.Errorf("%.80q: error %v, items:\n%.200s", testCase.content, err, actual)
		}
	}
}

func TestAmbiguousCSVIsRefused(t *testing.T) {
	listed := Options{Format: FormatCSV, Compression: CompressionNone, HeaderList: []string{"id", "balance"}}
	for _, testCase := range []struct {
		content  string
		options  Options
		expected string
	}{
		{"1;12,50\n", listed, "Set Delimiter"},
		{"1;12,50\n2;7,10\nTotal 19,60\n", listed, "Set Delimiter"},
		{"Account,Balance\n1,5\n", listed, "line 1: the row looks like a header"},
		{"Report,\nid,balance\n1,5\n", listed, "line 2: the row looks like a header"},
		{"balance,id\n5,1\n", listed, "line 1: the row looks like a header"},
		{"ID,Report 7\nid,balance\n1,5\n", csvOptions, "line 2: the row looks like a header"},
		{"Sorted by,ID\n\nID,Balance\n1,5\n", csvOptions, "line 3: the row looks like a header"},
		{"id,balance\n" + strings.Repeat("1,5\n", 20) + "balance,id\n", csvOptions, "line 22: the row looks like a header"},
		{",id\n2027-01-08,a\n", csvOptions, "field 1 has no column name"},
	} {
		_, err := readItems(t.Context(), newLocation(t, map[string]string{"file": testCase.content}), "", testCase.options)
		checkFailure(t, testCase.content, err, testCase.expected)
	}
}

func TestPointThatMayGroupDigitsIsRefusedBesideDecimalCommas(t *testing.T) {
	const header, cause = "id;amount;fee\n", `column "amount": 1.010 is ambiguous`
	for content, expected := range map[string]string{
		header + "a;1.010;12,50\n":                                                    "line 2: " + cause,
		header + "a;7;1.234,5 €\nb;1.010;\n":                                          "line 3: " + cause,
		header + "a;1.010;\n" + strings.Repeat("b;7;1\n", bufferBytes) + "c;7;-0,5\n": "line 2: " + cause,
		"id,amount,fee\na,1.010,\"12,50\"\n":                                          "line 2: " + cause,
		header + "a;1.010;12.50\n":                                                    "",
		header + "a;1.01;12,50\nb;0.010;\nc;1010.500;\n":                              "",
		header + "a;1.010;Main Street 1,2\n":                                          "",
		"id,amount,fee\na,1.010,\"1,250\"\n":                                          "",
	} {
		_, err := readItems(t.Context(), newLocation(t, map[string]string{"file": content}), "", csvOptions)
		if expected == "" {
			laminatest.RequireNoError(t, err)
		} else {
			checkFailure(t, content, err, expected)
		}
	}
}

func TestEmptyPartsAndMarkersAreSkipped(t *testing.T) {
	header, first, _ := strings.Cut(cleanCSV, "\n")
	first, second, _ := strings.Cut(first, "\n")
	location := newLocation(t, map[string]string{
		"_committed_1": `{"added":["part-1"]}`, "_started_1": "", "_SUCCESS": `{"committer":"magic"}`,
		"_accounts.csv": header + "\n" + first, "part-0": "", "part-1": header + "\n" + second,
	})
	if actual, err := readItems(t.Context(), location, "", csvOptions); err != nil || actual != bothItems {
		t.Errorf("error %v, items:\n%s", err, actual)
	}
}

func TestRowOfDelimitersNeedsLittleMemory(t *testing.T) {
	for length, expected := range map[int]string{36 << 20: "line 2: the record has more than", 1 << 19: "line 2: the row has more than"} {
		location := newLocation(t, map[string]string{"file": compressGzip("id\na" + strings.Repeat(",", length))})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := readItems(t.Context(), location, "", Options{Format: FormatCSV, Compression: CompressionGzip})
		runtime.ReadMemStats(&after)
		checkFailure(t, "delimiters", err, expected)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 256<<20 {
			t.Errorf("a row of %d delimiters allocated %d MiB in all", length, allocatedBytes>>20)
		}
	}
}

func TestBlankLinesStopWithTheContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	content := compressGzip(strings.Repeat("\n", 1<<20) + cleanJSON)
	reader, err := Open(ctx, newLocation(t, map[string]string{"file": content}), File{Name: "file", Size: int64(len(content))}, gzipOptions, ledger)
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if _, err := reader.ReadBatch(); !errors.Is(err, context.Canceled) {
		t.Errorf("ReadBatch returned %v, expected context.Canceled", err)
	}
}

func TestHeaderDoesNotMultiplyTheMemoryOfABatch(t *testing.T) {
	for name, header := range map[string]string{"blank columns": "id,note" + strings.Repeat(",", 200), "long name": "id," + strings.Repeat("n", 1000)} {
		location := newLocation(t, map[string]string{"file": header + strings.Repeat("\na,b", 5000)})
		listing, err := ListFiles(t.Context(), location, "")
		laminatest.RequireNoError(t, err)
		reader, err := Open(t.Context(), location, listing.Files[0], Options{Format: FormatCSV, Compression: CompressionNone}, ledger)
		laminatest.RequireNoError(t, err)
		defer reader.Close()
		batch, err := reader.ReadBatch()
		laminatest.RequireNoError(t, err)
		items, err := batch.DecodeItems()
		laminatest.RequireNoError(t, err)
		sizeBytes := 0
		for _, decoded := range items {
			sizeBytes += decoded.Size()
			laminatest.RequireEqual(t, name+": capacity of an item", cap(decoded), 2)
		}
		if sizeBytes > 2*batchBytes {
			t.Errorf("%s: a batch has %d bytes of items, expected at most %d", name, sizeBytes, 2*batchBytes)
		}
	}
}
