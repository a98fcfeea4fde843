// Package ranking orders nodes by a list of criteria.
package ranking

// CombineFlags returns a rank in which each flag outweighs all later ones.
func CombineFlags(flags ...bool) int {
	rank := 0
	for _, isSet := range flags {
		if rank *= 2; isSet {
			rank++
		}
	}
	return rank
}
