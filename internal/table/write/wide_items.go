package write

import (
	"context"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file bounds the work on wide items. A decoded top-level attribute takes up to 13 times
// its stored size, and each call copies all those of its items, so bytes do not measure that work.

const (
	// freeAttributeCount attributes of each item are covered by its other costs, and are not counted.
	freeAttributeCount int = 256
	// maxUnchargedAttributeCount keeps a write to ordinary items, such as two of 1,000 counters, a small call.
	// It applies to each call, because an allowance for each of 100 items would hide most of a transaction's memory.
	maxUnchargedAttributeCount int = 2048
	// attributeCost covers an attribute in the item before a write and in that after it.
	attributeCost int = 2 * int(unsafe.Sizeof(item.Attribute{}))

	// maxGroupAttributeCount is the count of attributes from which a group takes no further call.
	maxGroupAttributeCount int = 1_500_000
	// maxQueueAttributeCount bounds the attributes that are evaluated before a call that evaluates more.
	maxQueueAttributeCount int = 16 * maxGroupAttributeCount
)

func countExcessAttributes(image *record.Image) int {
	return max(0, image.CountAttributes()-freeAttributeCount)
}

func (c *attemptCall) countEvaluatedAttributes() (attributeCount int) {
	if c.needsEvaluation() {
		for _, state := range c.states {
			attributeCount += countExcessAttributes(&state.current.Image)
		}
	}
	return attributeCount
}

// chargeAttributes pays for attributes that are about to be decoded. The call holds usedBytes while it waits.
func chargeAttributes(ctx context.Context, attributeCount, usedBytes int) error {
	if attributeCount <= maxUnchargedAttributeCount {
		return nil
	}
	if err := admission.ReserveOrWait(ctx, attributeCost*attributeCount, usedBytes); err != nil {
		return err
	}
	return admission.Spend(ctx, attributeCost*attributeCount)
}

// admitAttributes precedes the decoding of the loadedSize bytes of chunks that a has read. In a
// group, it removes the calls that do not fit from a.calls, and throttles those that would wait too long.
func (a *attempt) admitAttributes(ctx context.Context, loadedSize int) error {
	usedBytes := loadedSize
	if a.dependencies == nil {
		usedBytes += admission.RequestByteCost * len(a.calls[0].request.Body)
	}
	var callCount, groupAttributeCount, queueAttributeCount int
	for i := range a.calls {
		c := &a.calls[i]
		if attributeCount := c.countEvaluatedAttributes(); attributeCount > 0 && queueAttributeCount >= maxQueueAttributeCount && !c.isInDoubt() {
			c.applyEvent(outcome.Stop, errQueueFull)
		} else {
			queueAttributeCount += attributeCount
		}
		if groupAttributeCount < maxGroupAttributeCount {
			callCount, groupAttributeCount = i+1, queueAttributeCount
		}
	}
	a.calls = a.calls[:callCount]
	return chargeAttributes(ctx, groupAttributeCount, usedBytes)
}

// loadImages is record.Load for images that a call keeps all at once, such as those of a recorded result.
func (w *Writer) loadImages(ctx context.Context, version kv.Version, images []*record.Image) error {
	if err := record.ReadChunks(ctx, w.store, version, images...); err != nil {
		return err
	}
	var attributeCount, loadedSize int
	for _, image := range images {
		attributeCount += countExcessAttributes(image)
		loadedSize += image.GetChunkedSize()
	}
	if err := chargeAttributes(ctx, attributeCount, loadedSize); err != nil {
		return err
	}
	return record.DecodeChunks(images...)
}
