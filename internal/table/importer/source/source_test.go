package source

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

var (
	ledger = &catalog.Table{
		KeySchema: catalog.KeySchema{Partition: []catalog.KeyAttribute{{Name: "id", Type: catalog.KeyString}}},
		Indexes: []*catalog.Index{{Name: "by-amount", KeySchema: catalog.KeySchema{
			Partition: []catalog.KeyAttribute{{Name: "amount", Type: catalog.KeyNumber}},
			Sort:      []catalog.KeyAttribute{{Name: "digest", Type: catalog.KeyBinary}},
		}}},
	}
	csvOptions  = Options{Format: FormatCSV, Compression: CompressionNone}
	jsonOptions = Options{Format: FormatJSON, Compression: CompressionNone}
	gzipOptions = Options{Format: FormatJSON, Compression: CompressionGzip}
)

const (
	firstItem  = `{"amount":{"N":"19.99"},"id":{"S":"007"},"note":{"S":"a, \"é\""}}`
	secondItem = `{"digest":{"B":"AAE="},"id":{"S":"b"}}`
	bothItems  = firstItem + "\n" + secondItem + "\n"

	cleanJSON = `{"Item":` + firstItem + "}\n" + `{"Item":` + secondItem + "}\n"
	csvHeader = "id,amount,note,digest\n"
	csvRows   = `007,19.990,"a, ""é""",` + "\nb,,,AAE=\n"
	cleanCSV  = csvHeader + csvRows
)

func newLocation(t testing.TB, files map[string]string) blob.Location {
	location := blob.NewDirectory(vfs.NewMem(), "/bucket")
	for name, content := range files {
		if err := location.Write(t.Context(), name, []byte(content)); err != nil {
			t.Fatal(err)
		}
	}
	return location
}

// readItems returns the JSON of each item under prefix, on a line each.
func readItems(ctx context.Context, location blob.Location, prefix string, options Options) (string, error) {
	listing, err := ListFiles(ctx, location, prefix)
	var output []byte
	for i := 0; i < len(listing.Files) && err == nil; i++ {
		output, err = appendFileItems(ctx, output, location, listing.Files[i], options)
	}
	return string(output), err
}

func appendFileItems(ctx context.Context, output []byte, location blob.Location, file File, options Options) ([]byte, error) {
	reader, err := Open(ctx, location, file, options, ledger)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return output, nil
		} else if err != nil {
			return nil, err
		}
		items, err := batch.DecodeItems()
		if err != nil {
			return nil, err
		}
		for _, it := range items {
			output = append(item.AppendJSON(output, it), '\n')
		}
	}
}

func checkFailure(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if failure, ok := errors.AsType[*Error](err); !ok || !strings.Contains(failure.Message, expected) {
		t.Errorf("%.80q: error %v, expected an *Error with %q", name, err, expected)
	}
}

func compressGzip(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(text))
	writer.Close()
	return buffer.String()
}

func compressZstd(text string) string {
	encoder, _ := zstd.NewWriter(nil)
	defer encoder.Close()
	return string(encoder.EncodeAll([]byte(text), nil))
}

func TestFilesAsUsersSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanCSV)
	semicolons := strings.NewReplacer("a, ", "a, ", ",", ";").Replace(cleanCSV)
	for name, testCase := range map[string]struct {
		content string
		options Options
	}{
		"JSON":                  {cleanJSON, jsonOptions},
		"JSON from Windows":     {"\uFEFF" + strings.ReplaceAll(cleanJSON, "\n", "\r\n \r\n"), jsonOptions},
		"JSON without final LF": {strings.TrimSpace(cleanJSON), jsonOptions},
		"concatenated gzip":     {compressGzip(cleanJSON[:9]) + compressGzip(cleanJSON[9:]), gzipOptions},
		"zstd":                  {compressZstd(cleanJSON), Options{Format: FormatJSON, Compression: CompressionZstd}},
		"CSV":                   {cleanCSV, csvOptions},
		"CSV from Windows":      {"\uFEFF" + strings.ReplaceAll(cleanCSV, "\n", "\r\n"), csvOptions},
		"CSV from a Macintosh":  {strings.ReplaceAll(cleanCSV, "\n", "\r"), csvOptions},
		"UTF-16":                {utf16, csvOptions},
		"semicolons":            {semicolons, csvOptions},
		"Excel's hint":          {"sep=;\r\n" + semicolons, csvOptions},
		"spaces after commas":   {strings.NewReplacer("a, ", "a, ", ",", ", ").Replace(cleanCSV), csvOptions},
		"blank rows":            {"\n,,,\n" + csvHeader + "  \n" + csvRows + ",,,\n\n", csvOptions},
		"trailing delimiter":    {strings.ReplaceAll(cleanCSV, "\n", ",\n"), csvOptions},
		"typed header":          {" ID,Amount ,note ,DIGEST\n" + csvRows, csvOptions},
		"repeated header":       {cleanCSV + csvHeader, csvOptions},
		"HeaderList":            {csvRows, Options{FormatCSV, CompressionNone, ",", []string{"id", "amount", "note", "digest"}}},
	} {
		location := newLocation(t, map[string]string{"in/file": testCase.content, "in/.DS_Store": "\x00", "in/_SUCCESS": "", "other": "x"})
		if actual, err := readItems(t.Context(), location, "in/", testCase.options); err != nil || actual != bothItems {
			t.Errorf("%s: error %v, items:\n%s", name, err, actual)
		}
	}
}

// Each of the concatenated files starts with a byte order mark, as Excel saves it.
func TestRepeatedHeaderWithByteOrderMarkIsNoItem(t *testing.T) {
	content := "\uFEFFid,note\r\na,1\r\n" + "\uFEFFid,note\r\nb,2\r\n"
	const expected = `{"id":{"S":"a"},"note":{"S":"1"}}` + "\n" + `{"id":{"S":"b"},"note":{"S":"2"}}` + "\n"
	if actual, err := readItems(t.Context(), newLocation(t, map[string]string{"file": content}), "", csvOptions); err != nil || actual != expected {
		t.Errorf("error %v, items:\n%s", err, actual)
	}
}

// The compressed file has been read to its end when the row limit is reached, so its size matches.
func TestRowLimitIsNotTheEndOfTheFile(t *testing.T) {
	content := compressGzip(cleanCSV + strings.Repeat("\n", maxRecordBytes+bufferBytes) + "c,1,,\n")
	_, err := readItems(t.Context(), newLocation(t, map[string]string{"file": content}), "", Options{Format: FormatCSV, Compression: CompressionGzip})
	checkFailure(t, "blank lines", err, "consecutive blank lines")
}

func TestBadRecordsAreLocated(t *testing.T) {
	for _, testCase := range []struct {
		content  string
		options  Options
		expected string
	}{
		{cleanJSON + "\n" + `{"Item":{"id":{"N":"1"}}}`, jsonOptions, "file, line 4: One or more parameter values were invalid: Type mismatch for key id"},
		{cleanJSON + `{"Item":{"id":{"S":"a"},"amount":{"S":"1"}}}`, jsonOptions, "line 3: One or more parameter values were invalid: Type mismatch for Index Key"},
		{`{"Item":{"id":{"S":"` + strings.Repeat("a", item.MaxSize) + `"}}}`, jsonOptions, "line 1: the item has a size"},
		{cleanJSON[:len(cleanJSON)-5], jsonOptions, "line 2: expected exactly one"},
		{strings.Replace(cleanJSON, "\n", "", 1), jsonOptions, "line 1: expected exactly one"},
		{firstItem, jsonOptions, `found the member "amount"`},
		{`{"Item":{"id":"a"}}`, jsonOptions, `line 1: attribute "id": Malformed JSON`},
		{strings.Repeat(" ", maxRecordBytes+bufferBytes), jsonOptions, "line 1: the record has more than"},
		{compressGzip(cleanJSON), jsonOptions, "compressed with GZIP, but InputCompressionType is NONE"},
		{`{"Item":{"id":{"S":"\ud83d"}}}`, jsonOptions, "line 1: A string is not valid Unicode"},
		{cleanJSON, gzipOptions, "InputCompressionType is wrong"},
		{cleanCSV + "\nc,\"1,234.5\",,\n", csvOptions, `line 5: column "amount": The parameter cannot be converted to a numeric value: 1,234.5`},
		{cleanCSV + "c,1,a,,c\n", csvOptions, "line 4: field 5 has no column name"},
		{cleanCSV + "c,1", csvOptions, `line 4: the row ends after 2 fields, before the column "note"`},
		{cleanCSV + "c,1,\"a,\nd,1,,\n", csvOptions, "line 4: extraneous or missing"},
		{cleanCSV + ",1,,\n", csvOptions, "line 4: One or more parameter values were invalid: Missing the key id"},
		{cleanCSV + "c,1,caf\xe9,\n", csvOptions, "line 4: column \"note\": the text is not valid UTF-8"},
		{cleanCSV + "c,1,,*\n", csvOptions, "base64"},
		{"Payments in January\n" + cleanCSV, csvOptions, `line 1: the header "Payments in January" has no column for the key attribute "id"`},
		{"id,note,note\n", csvOptions, `column "note" twice`},
		{"", csvOptions, "file is empty"},
		{cleanCSV, Options{Format: FormatCSV, Compression: CompressionNone, Delimiter: ";"}, "line 1"},
	} {
		_, err := readItems(t.Context(), newLocation(t, map[string]string{"file": testCase.content}), "", testCase.options)
		checkFailure(t, testCase.content, err, testCase.expected)
	}
}

func TestEveryTruncationOfACompressedFileIsNoticed(t *testing.T) {
	for compression, content := range map[Compression]string{CompressionGzip: compressGzip(cleanCSV), CompressionZstd: compressZstd(cleanCSV)} {
		for length := range len(content) {
			_, err := readItems(t.Context(), newLocation(t, map[string]string{"file": content[:length]}), "", Options{Format: FormatCSV, Compression: compression})
			checkFailure(t, fmt.Sprint(compression, " at ", length), err, "truncated")
		}
	}
}

const exportRoot = "exports/AWSDynamoDB/01799000000000-0a1b2c3d/"

func buildExport() map[string]string {
	first, second, _ := strings.Cut(cleanJSON, "\n")
	files, manifest := map[string]string{exportRoot + "_started": ""}, ""
	for name, content := range map[string]string{"a.json.gz": compressGzip(first), "b.json.gz": compressGzip(second)} {
		sum := md5.Sum([]byte(content))
		files[exportRoot+"data/"+name] = content
		manifest += fmt.Sprintf(`{"itemCount":1,"md5Checksum":%q,"etag":"x","dataFileS3Key":"elsewhere/data/%s"}`+"\n", base64.StdEncoding.EncodeToString(sum[:]), name)
	}
	files[exportRoot+fileListName] = manifest
	files[exportRoot+"manifest-files.md5"] = fmt.Sprintf("%x", md5.Sum([]byte(manifest)))
	files[exportRoot+summaryName] = `{"version":"2020-06-30","tableArn":"the ARN","itemCount":2,"outputFormat":"DYNAMODB_JSON"}`
	return files
}

func TestExportIsCheckedAgainstItsManifests(t *testing.T) {
	for _, prefix := range []string{"", "exports", exportRoot, exportRoot + "data", exportRoot + "data/"} {
		location := newLocation(t, buildExport())
		listing, _ := ListFiles(t.Context(), location, prefix)
		if actual, err := readItems(t.Context(), location, prefix, gzipOptions); err != nil || actual != bothItems || listing.ExportedTableARN != "the ARN" {
			t.Errorf("prefix %q: error %v, listing %+v, items:\n%s", prefix, err, listing, actual)
		}
	}
	const absent = "absent"
	for _, testCase := range []struct{ name, content, expected string }{
		{"data/b.json.gz", absent, "data/b.json.gz is missing"},
		{"data/b.json.gz", compressGzip(cleanJSON), "b.json.gz is damaged: it does not match its md5Checksum"},
		{summaryName, absent, "manifest-summary.json is missing"},
		{summaryName, `{"itemCount":3}`, "lists 2 items"},
		{summaryName, `{"itemCount":`, "is damaged"},
		{summaryName, `{"exportType":"INCREMENTAL_EXPORT"}`, "incremental"},
		{fileListName, "{}", "does not match its .md5 file"},
	} {
		files := buildExport()
		files[exportRoot+testCase.name] = testCase.content
		maps.DeleteFunc(files, func(_, content string) bool { return content == absent })
		_, err := readItems(t.Context(), newLocation(t, files), exportRoot+"data/", gzipOptions)
		checkFailure(t, testCase.name, err, testCase.expected)
	}

	files := buildExport()
	files["exports/AWSDynamoDB/2/data/c.json.gz"] = compressGzip(cleanJSON)
	for prefix, expected := range map[string]string{"exports/": "Name one export", "exports/AWSDynamoDB/2": "unfinished", "imports/": "has no file"} {
		_, err := readItems(t.Context(), newLocation(t, files), prefix, gzipOptions)
		checkFailure(t, prefix, err, expected)
	}
}

// interruptedLocation fails each read after length bytes.
type interruptedLocation struct {
	blob.Location
	length int64
	err    error
}

func (l interruptedLocation) Open(ctx context.Context, name string, _, _ int64) (io.ReadCloser, error) {
	content, err := blob.Read(ctx, l.Location, name, 0, 0)
	return io.NopCloser(io.MultiReader(bytes.NewReader(content[:l.length]), iotest.ErrReader(l.err))), err
}

func TestInterruptedReadIsNoFaultOfTheFile(t *testing.T) {
	for _, testCase := range []struct {
		content string
		options Options
	}{{cleanJSON, jsonOptions}, {cleanCSV, csvOptions}, {compressGzip(cleanJSON), gzipOptions}} {
		location := newLocation(t, map[string]string{"file": testCase.content})
		for length := range int64(len(testCase.content)) {
			_, err := readItems(t.Context(), interruptedLocation{location, length, io.ErrUnexpectedEOF}, "", testCase.options)
			if _, isFinal := errors.AsType[*Error](err); isFinal || !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("%+v interrupted after %d bytes: error %v", testCase.options, length, err)
			}
		}
	}
}

// FuzzFile checks that any file gives items or an *Error.
func FuzzFile(fuzzer *testing.F) {
	fuzzer.Add(cleanJSON, false)
	fuzzer.Add(cleanCSV, true)
	fuzzer.Add("sep=;\n\xff\xfeID; x\n", true)
	fuzzer.Fuzz(func(t *testing.T, content string, isCSV bool) {
		options := jsonOptions
		if isCSV {
			options = csvOptions
		}
		if _, err := readItems(t.Context(), newLocation(t, map[string]string{"file": content}), "", options); err != nil {
			checkFailure(t, content, err, "")
		}
	})
}
