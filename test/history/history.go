package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"
)

const formatVersion = 1

// History is the record of a run. Durations count from StartTime.
type History struct {
	Format    int       `json:"format"`
	Seed      uint64    `json:"seed"`
	StartTime time.Time `json:"start_time"`
	// Deadline, if not zero, is the longest time that an attempt may take.
	Deadline time.Duration `json:"deadline_ns,omitempty"`
	// LoadStart and LoadEnd bound the time in which clients started calls.
	LoadStart time.Duration `json:"load_start_ns"`
	LoadEnd   time.Duration `json:"load_end_ns"`
	// StreamRetention, if not zero, is the age from which stream records may be trimmed.
	StreamRetention time.Duration `json:"stream_retention_ns,omitempty"`
	// HasKindIndex means that the accounts table has an index.
	HasKindIndex bool `json:"kind_index,omitempty"`
	// IsComplete means that every call ended and the final reads succeeded.
	IsComplete bool `json:"complete"`
	// Feed has the records of each transaction that GetTransactions returned, or is nil if the run did not call it.
	Feed [][]StreamRecord `json:"feed,omitzero"`
	// Attempts is in order of return time.
	Attempts []*Attempt `json:"-"`
}

func (h *History) listIndexes(table string) []string {
	if table == paymentsTable {
		return []string{statusIndex, rankIndex}
	} else if h.HasKindIndex {
		return []string{kindIndex}
	}
	return nil
}

// Call describes a request. All attempts of a call share its ID, and for a
// write, its token.
type Call struct {
	ID        int64      `json:"id"`
	Operation string     `json:"operation"`
	Write     *Write     `json:"write,omitempty"`
	Keys      []Key      `json:"keys,omitempty"` // of GetItem, BatchGetItem and TransactGetItems
	Query     *Query     `json:"query,omitempty"`
	Scan      *Scan      `json:"scan,omitempty"`
	Shard     *ShardRead `json:"shard,omitempty"`
	// IteratorTime is when the attempt was sent that returned the iterator of a GetRecords call.
	IteratorTime time.Duration `json:"iterator_ns,omitempty"`
	// MayBeTrimmed means that the call reads a shard whose records may have passed their retention.
	MayBeTrimmed bool `json:"may_be_trimmed,omitempty"`
}

// Query describes one page of a query on the payments table or on an index.
type Query struct {
	Index        string `json:"index,omitempty"`
	Partition    string `json:"partition"`
	Limit        int    `json:"limit"`
	IsDescending bool   `json:"descending,omitempty"`
	// Operator, if set, compares the sort key with Low, or is BETWEEN. Low, High
	// and Cursor are positions, as Item.getIndexKey returns them.
	Operator string `json:"operator,omitempty"`
	Low      string `json:"low,omitempty"`
	High     string `json:"high,omitempty"`
	// Cursor, if set, is the last position of the previous page.
	Cursor string `json:"cursor,omitempty"`
}

func (q *Query) getTable() string {
	if q.Index == kindIndex {
		return accountsTable
	}
	return paymentsTable
}

// isBefore reports whether the query returns position a before position b.
func (q *Query) isBefore(a, b string) bool { return a != b && (a < b) != q.IsDescending }

// containsPosition reports whether position is within the bounds and after the cursor.
func (q *Query) containsPosition(position string) bool {
	if q.Cursor != "" && !q.isBefore(q.Cursor, position) {
		return false
	}
	switch q.Operator {
	case "=":
		return position == q.Low
	case "<":
		return position < q.Low
	case "<=":
		return position <= q.Low
	case ">":
		return position > q.Low
	case ">=":
		return position >= q.Low
	case "BETWEEN":
		return q.Low <= position && position <= q.High
	}
	return true
}

// Scan describes a page of a scan.
type Scan struct {
	Table string `json:"table"`
	Index string `json:"index,omitempty"`
	// IsLive means that writes were running. A final scan runs after they have ended.
	IsLive bool `json:"live,omitempty"`
}

// ShardRead describes a GetRecords call.
type ShardRead struct {
	Consumer string `json:"consumer"`
	Table    string `json:"table"`
	ShardID  string `json:"shard_id"`
}

// Each stream is read twice: during the load, and again after recovery.
const (
	liveConsumer  = "live"
	finalConsumer = "final"
)

// StreamRecord is one change of an item.
type StreamRecord struct {
	SequenceNumber string `json:"sequence_number"`
	Old            Item   `json:"old"`
	New            Item   `json:"new"`
}

// Attempt is one request and its response.
type Attempt struct {
	Call
	NodeIndex int `json:"node"`
	// IsRetry means that the request said that it was not the call's first attempt.
	IsRetry    bool          `json:"retry,omitempty"`
	InvokeTime time.Duration `json:"invoke_ns"`
	ReturnTime time.Duration `json:"return_ns"`

	Status        int    `json:"status"` // 0 if no response arrived
	ErrorCode     string `json:"error_code,omitempty"`
	Message       string `json:"message,omitempty"`
	HasRetryAfter bool   `json:"retry_after,omitempty"`
	// Items holds the items of the response, those of an error included.
	Items []Item `json:"items,omitempty"`
	// Reasons holds the cancellation code of each action of a declined write.
	Reasons []string       `json:"reasons,omitempty"`
	Records []StreamRecord `json:"records,omitempty"`
	// HasMore means that the response has a LastEvaluatedKey or a NextShardIterator.
	HasMore bool `json:"more,omitempty"`
	// IsAccepted means that the client took this response as the call's result.
	IsAccepted bool `json:"accepted,omitempty"`
}

const (
	conditionFailedReason = "ConditionalCheckFailed"
	// malformedResponseCode is the ErrorCode of a response that cannot be decoded.
	malformedResponseCode = "MalformedResponse"
	iteratorLifetime      = 15 * time.Minute
)

type outcome int

const (
	succeeded  outcome = iota
	declined           // a condition failed
	refused            // this attempt wrote nothing
	mismatched         // a different write holds the token
	unknown            // this attempt may have written
	expired            // the shard iterator is older than iteratorLifetime, or its position is trimmed
	invalid            // no promise allows this response
)

func (o outcome) isDefinite() bool  { return o == succeeded || o == declined }
func (o outcome) isRetryable() bool { return o == refused || o == unknown }

func (a *Attempt) getOutcome() outcome {
	hasError := func(status int, code string) bool { return a.Status == status && a.ErrorCode == code }
	switch {
	case hasError(http.StatusOK, ""):
		return succeeded
	case hasError(http.StatusBadRequest, "ThrottlingException"), hasError(http.StatusServiceUnavailable, "ServiceUnavailable"):
		return refused
	case a.Status == 0, hasError(http.StatusInternalServerError, "OutcomeUnknown") && (a.Write != nil || a.Operation == "CreateTable"):
		return unknown
	case hasError(http.StatusBadRequest, "IdempotentParameterMismatchException") && a.Write != nil && a.Write.SharedTokenID != 0:
		return mismatched
	case hasError(http.StatusBadRequest, "ExpiredIteratorException") && a.Shard != nil && a.ReturnTime-a.IteratorTime >= iteratorLifetime:
		return expired
	case a.MayBeTrimmed && (hasError(http.StatusBadRequest, "TrimmedDataAccessException") || hasError(http.StatusBadRequest, "ResourceNotFoundException")):
		return expired
	case a.Status == http.StatusBadRequest && a.Write != nil && a.hasOnlyFailedConditions():
		return declined
	}
	return invalid
}

func (a *Attempt) hasOnlyFailedConditions() bool {
	failureCount := 0
	for _, reason := range a.Reasons {
		if reason == conditionFailedReason {
			failureCount++
		} else if reason != "None" {
			return false
		}
	}
	return failureCount > 0 && len(a.Reasons) == len(a.Write.Actions)
}

func (a *Attempt) String() string {
	return fmt.Sprintf("%s %d (node %d, %v to %v)", a.Operation, a.ID, a.NodeIndex, a.InvokeTime, a.ReturnTime)
}

// WriteFile saves h as JSON lines: a header, then one line per attempt.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	err = encoder.Encode(h)
	for i := 0; i < len(h.Attempts) && err == nil; i++ {
		err = encoder.Encode(h.Attempts[i])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// ReadFile loads a history that WriteFile saved.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	var h History
	if err := decoder.Decode(&h); err != nil {
		return nil, fmt.Errorf("%s: header: %w", path, err)
	}
	if h.Format != formatVersion {
		return nil, fmt.Errorf("%s has history format %d, expected %d", path, h.Format, formatVersion)
	}
	for decoder.More() {
		var attempt Attempt
		if err := decoder.Decode(&attempt); err != nil {
			return nil, fmt.Errorf("%s: attempt %d: %w", path, len(h.Attempts)+1, err)
		}
		h.Attempts = append(h.Attempts, &attempt)
	}
	return &h, nil
}
