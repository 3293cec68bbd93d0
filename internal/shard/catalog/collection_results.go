package catalog

// makeCollectionResultKey is shorter than the key of a client's idempotency record, so the two cannot collide.
func makeCollectionResultKey(nonce uint64) string { return appendNumber(idempotencyRecordTable, nonce) }

// GetCollectionResult returns the sum of the committed results with nonce, for idempotencyRecordRetention after the first.
func (c *Catalog) GetCollectionResult(nonce uint64) (result CollectionResult) {
	if row := getRow[idempotencyRecordRow](&c.overlay, makeCollectionResultKey(nonce)); row != nil {
		_, _ = result.UnmarshalMsg(row.Data) // addCollectionResult has encoded it.
	}
	return result
}

func (c *Catalog) addCollectionResult(result CollectionResult, now int64) {
	key, previous := makeCollectionResultKey(result.Nonce), c.GetCollectionResult(result.Nonce)
	if previous.Nonce == 0 {
		c.scheduleExpiry(now+idempotencyRecordRetention.Milliseconds(), key)
	}
	result.ObjectCount, result.Bytes = result.ObjectCount+previous.ObjectCount, result.Bytes+previous.Bytes
	c.putRow(key, &idempotencyRecordRow{Data: appendValue(nil, &result)})
}
