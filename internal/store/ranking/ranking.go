// Package ranking orders nodes by a list of criteria.
package ranking

// CombineFlags returns a rank in which each flag outweighs all later ones.
func CombineFlags(flags ...bool) int {
	rank := 0
	for _, isSet := range flags {
		rank *= 2
		if isSet {
			rank++
		}
	}
	return rank
}
