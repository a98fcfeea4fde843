package kafka

import "time"

const (
	// transactionTimeout also bounds how long a killed feed blocks the read_committed consumers of a partition.
	transactionTimeout time.Duration = 30 * time.Second
	// maxTransactionTimeout is the default of the brokers' transaction.max.timeout.ms.
	maxTransactionTimeout time.Duration = 15 * time.Minute
	// targetCommitDuration leaves room for a quota, which first allows a burst.
	targetCommitDuration time.Duration = transactionTimeout / 8
	initialCommitBytes   int           = 1 << 20
	// Below minSlowCommitBytes only a timeout lowers the limit, since a commit may be slow at any size.
	minSlowCommitBytes int = 64 << 10
)

// commitLimits adapts the Kafka transactions to the rate that the brokers accept.
type commitLimits struct {
	// maxBytes bounds a commit of several transactions.
	maxBytes int
	// timeout is the transaction timeout of the next producer.
	timeout time.Duration
}

func newCommitLimits() commitLimits {
	return commitLimits{maxBytes: initialCommitBytes, timeout: transactionTimeout}
}

// countTransactions returns the number of leading transactions for one commit. It is 0 only if there are none.
func (l *commitLimits) countTransactions(transactions [][]byte) int {
	byteCount := 0
	for index, transaction := range transactions {
		byteCount += len(transaction)
		if index > 0 && byteCount > l.maxBytes {
			return index
		}
	}
	return len(transactions)
}

func (l *commitLimits) recordCommit(transactions [][]byte, duration time.Duration) {
	if len(transactions) == 0 {
		return
	}
	l.timeout = transactionTimeout
	if duration < targetCommitDuration {
		l.maxBytes = max(l.maxBytes, 2*countBytes(transactions))
	} else if duration > 2*targetCommitDuration && len(transactions) > 1 {
		l.maxBytes = min(l.maxBytes, max(countBytes(transactions)/2, minSlowCommitBytes))
	}
}

// recordTimeout raises the timeout only for a transaction that cannot be divided, and of which a message was acknowledged.
func (l *commitLimits) recordTimeout(transactions [][]byte, hasProgress bool) {
	if len(transactions) > 1 {
		l.maxBytes = countBytes(transactions) / 4
	} else if hasProgress {
		l.timeout = min(4*l.timeout, maxTransactionTimeout)
	}
}

// lowerTimeout follows the brokers' refusal of timeout. It returns false unless recordTimeout had raised that.
func (l *commitLimits) lowerTimeout() (isLowered bool) {
	isLowered = l.timeout > transactionTimeout
	l.timeout = max(l.timeout/2, transactionTimeout)
	return isLowered
}

func countBytes(transactions [][]byte) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction)
	}
	return byteCount
}
