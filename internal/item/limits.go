package item

// DynamoDB's limits on an item.
const (
	MaxSize       = 409_600 // By Item.Size.
	MaxDepth      = 32      // A top-level attribute is level 1.
	MaxNameLength = 65_535  // In bytes.
)

// Size returns the item's size by DynamoDB's rules, which limits and capacity
// units use. It is unrelated to EncodedSize.
func (it Item) Size() int {
	size := 0
	for i := range it {
		size += len(it[i].Name) + it[i].Value.Size()
	}
	return size
}

// Size returns the value's size by DynamoDB's rules.
func (v Value) Size() int {
	switch v.dataType {
	case TypeMissing, TypeString, TypeBinary:
		return len(v.payload)
	case TypeNumber:
		return getNumberSize(v.payload)
	case TypeBool, TypeNull:
		return 1
	}
	size, childOverhead := 3, 1
	if v.dataType.IsSet() {
		size, childOverhead = 0, 0
	}
	for element := range v.Elements() {
		size += childOverhead + element.Size()
	}
	for entry := range v.Entries() {
		size += childOverhead + len(entry.Name) + entry.Value.Size()
	}
	return size
}

// getNumberSize needs only the first and the last pair, which may each hold a zero that is not significant.
func getNumberSize(payload string) int {
	mask, exponent := decodeNumberHeader(payload[0])
	digitCount, point := 2*(len(payload)-1), 2*exponent
	if firstPair := (payload[1] ^ mask) >> 1; firstPair < 10 {
		digitCount, point = digitCount-1, point-1
	}
	if lastPair := (payload[len(payload)-1] ^ mask) >> 1; lastPair%10 == 0 {
		digitCount--
	}
	integerDigits := min(max(point, 0), digitCount)
	size := 1 + (integerDigits+1)/2 + (digitCount-integerDigits+1)/2
	if mask != 0 {
		size++
	}
	return size
}

// CheckDepth returns a *ValidationError if v, stored at the given level (1 for
// a top-level attribute), would nest deeper than MaxDepth.
func (v Value) CheckDepth(level int) error {
	if level > MaxDepth {
		return newDepthError()
	}
	if (v.dataType == TypeList || v.dataType == TypeMap) && !v.isCanonical(MaxDepth-level+1) {
		return newDepthError()
	}
	return nil
}

func newDepthError() error {
	return &ValidationError{"Nesting Levels have exceeded supported limits: Attributes in the item have nested levels beyond supported limit"}
}

// CheckName returns a *ValidationError if name is not a legal attribute name.
func CheckName(name string) error {
	switch {
	case name == "":
		return &ValidationError{"Empty attribute name"}
	case len(name) > MaxNameLength:
		return &ValidationError{InvalidParameterPrefix + "Attribute name is too large, must be less than 65536 bytes"}
	}
	return nil
}
