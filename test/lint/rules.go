//go:build ruleguard

// Package gorules holds the rules that golangci-lint loads into gocritic's
// ruleguard check, which requires this package name.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

// reportIfHeaderAssignment reports an assignment as the init statement of an if.
// gocritic's initClause check reports the other statements that declare nothing.
func reportIfHeaderAssignment(m dsl.Matcher) {
	m.Match(`$*_ = $*_`, `$_ += $_`, `$_ -= $_`, `$_ *= $_`, `$_ /= $_`, `$_ %= $_`,
		`$_ &= $_`, `$_ |= $_`, `$_ ^= $_`, `$_ &^= $_`, `$_ <<= $_`, `$_ >>= $_`).
		Where(m["$$"].Node.Parent().Is("IfStmt")).
		Report("assignment in an if header: move it before the if")
}
