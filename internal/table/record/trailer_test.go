package record

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

func newAccount(balance, limit int64, note string) item.Item {
	limits := item.Map(item.Item{{Name: "day", Value: item.Int(limit)}})
	return item.Item{{Name: "balance", Value: item.Int(balance)}, {Name: "limits", Value: limits}, {Name: "note", Value: item.String(note)}}
}

func decodeTrailerHex(t *testing.T, text string) []byte {
	trailer, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return trailer
}

// The add read a balance of 10 and the note "a", and wrote 11 and "c". An earlier add had left 15 and "b".
func TestTrailersOfVersion1AreApplied(t *testing.T) {
	const correction = "a08d06" + "0262"
	newItem, oldItem := newAccount(11, 1, "c"), newAccount(10, 1, "a")
	err := ApplyTrailer(decodeTrailerHex(t, "020104"+correction), newItem, oldItem)
	if err != nil || !newItem.Equal(newAccount(16, 1, "c")) || !oldItem.Equal(newAccount(15, 1, "b")) {
		t.Errorf("the images are %v and %v, with the error %v", newItem, oldItem, err)
	}
	partial := newAccount(10, 1, "a")[1:]
	err = ApplyPartialTrailer(decodeTrailerHex(t, "02"+"010762616c616e6365"+"04046e6f7465"+correction), partial, true)
	if err != nil || !partial.Equal(newAccount(15, 1, "b")[1:]) {
		t.Errorf("the partial image is %v, with the error %v", partial, err)
	}
}

// As above, and another add has changed the daily limit to 2.
func TestTrailerHasPinnedBytes(t *testing.T) {
	const pinnedTrailer, pinnedIndexes, pinnedCorrection = "8203000102", "0102", "0400a08d06" + "150103646179c0b802" + "0602040262"
	var correction []byte
	for _, field := range []kv.FieldCorrection{
		{Path: AppendPath(nil, 0, nil), Kind: kv.CorrectionOffset, Number: 50_000},
		{Path: AppendPath(nil, 1, []string{"day"}), Kind: kv.CorrectionCounter, Number: 20_000},
		{Path: AppendPath(nil, 2, nil), Kind: kv.CorrectionConstant, Constant: item.AppendValue(nil, item.String("b"))},
	} {
		correction = field.Append(correction)
	}
	add := Add{Number: 1, SetFields: AppendSetField(nil, AppendPath(nil, 2, nil), false)}
	newItem, oldItem, partial := newAccount(11, 1, "c"), newAccount(10, 1, "a"), newAccount(10, 1, "a")[1:]
	trailer := slices.Concat(add.AppendTrailer(nil), correction)
	partialTrailer := slices.Concat(add.AppendPartialTrailer(nil, partial, oldItem), correction)
	if hex.EncodeToString(trailer) != pinnedTrailer+pinnedCorrection ||
		hex.EncodeToString(partialTrailer) != pinnedTrailer+pinnedIndexes+pinnedCorrection {
		t.Errorf("the trailers are %x and %x", trailer, partialTrailer)
	}
	err := errors.Join(ApplyTrailer(trailer, newItem, oldItem), ApplyPartialTrailer(partialTrailer, partial, true))
	if err != nil || !newItem.Equal(newAccount(16, 2, "c")) || !oldItem.Equal(newAccount(15, 2, "b")) || !partial.Equal(oldItem[1:]) {
		t.Errorf("the images are %v, %v and %v, with the error %v", newItem, oldItem, partial, err)
	}
}

func FuzzApplyTrailer(f *testing.F) {
	trailer, _ := hex.DecodeString("82030001020400a08d06150103646179c0b8020602040262")
	for i := range trailer {
		f.Add(trailer[:i])
		for _, replacement := range []byte{0, 3, 0x7f, 0xff} {
			f.Add(slices.Concat(trailer[:i], []byte{replacement}, trailer[i+1:]))
		}
	}
	f.Fuzz(func(t *testing.T, trailer []byte) {
		for _, err := range []error{
			ApplyTrailer(trailer, newAccount(11, 1, "c"), newAccount(10, 1, "a")),
			ApplyPartialTrailer(trailer, newAccount(10, 1, "a")[1:], true),
		} {
			if err != nil && !errors.Is(err, corruption.ErrCorrupt) {
				t.Errorf("the trailer %x gives the error %v, expected ErrCorrupt", trailer, err)
			}
		}
	})
}
