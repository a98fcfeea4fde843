// Package cpucache loads memory into the processor's cache ahead of its use. It changes speed, never results.
package cpucache
