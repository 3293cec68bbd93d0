package catalog

import (
	"time"

	"gitfleet/internal/model"
)

// maxCollectionResultAge keeps the result of a request from a later one that reuses its expired idempotency key.
const maxCollectionResultAge = 12 * time.Hour

// GetCollectionResult returns the sum of the results with nonce in the attempt log. now is in Unix milliseconds.
func (c *Catalog) GetCollectionResult(nonce uint64, now int64) (result CollectionResult) {
	_, data := c.attempts.findRecord(model.Attempt{Nonce: nonce})
	if _, err := result.UnmarshalMsg(data); err != nil || nonce == 0 || now-result.Time > maxCollectionResultAge.Milliseconds() {
		return CollectionResult{}
	}
	return result
}

func (c *Catalog) addCollectionResult(result CollectionResult, now int64) {
	previous := c.GetCollectionResult(result.Nonce, now)
	result.ObjectCount, result.Bytes, result.Time = result.ObjectCount+previous.ObjectCount, result.Bytes+previous.Bytes, now
	data, _ := result.MarshalMsg(nil) // It has no field that can fail.
	c.attempts.addRecord(attemptRecord{Nonce: result.Nonce, Index: c.applied}, data)
}
