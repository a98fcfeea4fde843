package keys

// Arena lets many short keys and values share one allocation. The zero Arena is
// ready to use. It never overwrites a retained result.
type Arena struct{ free []byte }

const (
	arenaBlockSize   = 2048
	arenaMinFreeSize = 128
)

// NewArena returns an Arena whose first allocation suits keyCount short keys.
func NewArena(keyCount int) Arena {
	const typicalKeySize = 64
	return Arena{free: make([]byte, 0, arenaMinFreeSize+typicalKeySize*max(0, keyCount-1))}
}

// Reserve returns an empty slice to append about sizeHint bytes to.
func (a *Arena) Reserve(sizeHint int) []byte {
	if cap(a.free) < max(sizeHint, arenaMinFreeSize) {
		a.free = make([]byte, 0, max(sizeHint, arenaBlockSize))
	}
	return a.free
}

// Retain takes the slice that was built on the last Reserve, and returns it with
// no spare capacity. Without Retain, the next Reserve reuses the bytes.
func (a *Arena) Retain(built []byte) []byte {
	a.free = built[len(built):]
	return built[:len(built):len(built)]
}
