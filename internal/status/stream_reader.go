package status

import (
	"maps"
	"slices"
	"time"
)

// This file finds the consumers that have stopped while another reads, by their access keys.

const readerMetric = "lamina_api_stream_pages_total"

// streamReader is one access key's use of one table's stream.
type streamReader struct {
	TableName   string `json:"table"`
	AccessKeyID string `json:"access_key"`
}

// readerActivity describes a streamReader on one node.
type readerActivity struct {
	streamReader
	IsConsumer bool          `json:"is_consumer"`
	IdleTime   time.Duration `json:"idle_time"`
}

type readInterval struct{ first, last time.Time }

// readIntervals holds the time in which each streamReader has received pages.
type readIntervals map[streamReader]readInterval

// addSample also forgets a reader whose series has ended with its access key or table.
func (r readIntervals) addSample(previous, current *sample) {
	for reader, pageCount := range current.pagesByReader {
		if pageCount == previous.pagesByReader[reader] {
			continue
		}
		interval, isKnown := r[reader]
		if !isKnown || current.time.Sub(interval.last) > maxConsumerIdleTime && !interval.isConsumer() {
			interval.first = current.time
		}
		r[reader] = readInterval{interval.first, current.time}
	}
	maps.DeleteFunc(r, func(reader streamReader, interval readInterval) bool {
		return current.pagesByReader[reader] == 0 || current.time.Sub(interval.last) > consumerRetention
	})
}

// isConsumer is false for a short read, such as an operator's.
func (i readInterval) isConsumer() bool { return i.last.Sub(i.first) > maxConsumerIdleTime }

func (r readIntervals) listActivities() (activities []readerActivity) {
	for reader, interval := range r {
		activities = append(activities, readerActivity{reader, interval.isConsumer(), time.Since(interval.last)})
	}
	return activities
}

// listStoppedKeys returns the sorted access keys of the consumers of tableName that read on no node.
func listStoppedKeys(tableName string, activities []*activity) []string {
	consumerKeys, isReading := map[string]bool{}, map[string]bool{}
	for _, node := range activities {
		for _, reader := range node.Readers {
			if reader.TableName == tableName && reader.IsConsumer {
				consumerKeys[reader.AccessKeyID] = true
			}
			if reader.TableName == tableName && reader.IdleTime <= maxConsumerIdleTime {
				isReading[reader.AccessKeyID] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(consumerKeys)), func(accessKeyID string) bool { return isReading[accessKeyID] })
}
