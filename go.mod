module github.com/beacon-ledger/lamina

go 1.26.0
