package catalog

import (
	"bytes"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	idempotencyRecordRetention = 24 * time.Hour
	// idempotencyRecordOverheadBytes covers the key, the fixed fields and the expiry row of a record.
	idempotencyRecordOverheadBytes = 96
)

func (c *Catalog) putIdempotencyRecord(idempotency *model.Idempotency, data []byte, now int64) {
	if idempotency == nil {
		return
	}
	if key := idempotencyRecordTable + string(idempotency.Key[:]); getRow[idempotencyRecordRow](&c.overlay, key) == nil {
		row := &idempotencyRecordRow{Fingerprint: idempotency.Fingerprint, Data: data, ChargedToken: idempotency.ChargedToken, ExpectedID: idempotency.ExpectedID}
		c.insertRow(key, row)
		c.scheduleExpiry(now+idempotencyRecordRetention.Milliseconds(), key)
		c.updateIdempotencyUsage(row, 1)
	}
}

// reserveKey releases a key only for the one copy of a request that has reserved it, because any other may succeed.
func (c *Catalog) reserveKey(reservation *KeyReservation, now int64) error {
	idempotency := &reservation.Idempotency
	nonce, err := c.GetIdempotencyRecord(idempotency)
	if err != nil {
		return err
	}
	key := idempotencyRecordTable + string(idempotency.Key[:])
	row, isOwn := getRow[idempotencyRecordRow](&c.overlay, key), bytes.Equal(nonce, reservation.Nonce)
	switch {
	case reservation.IsRelease:
		if isOwn && row.ReservedUntil != 0 {
			c.cancelExpiry(row.ReservedUntil, key) // Otherwise it would remove a later record early.
			c.removeIdempotencyRecord(key)
		}
	case row == nil:
		c.putIdempotencyRecord(idempotency, reservation.Nonce, now)
		c.setReservedUntil(key, now+idempotencyRecordRetention.Milliseconds())
	case !isOwn && row.ReservedUntil != 0:
		c.setReservedUntil(key, 0)
	}
	return nil
}

func (c *Catalog) setReservedUntil(key string, expiresAt int64) {
	row := *getRow[idempotencyRecordRow](&c.overlay, key)
	row.ReservedUntil = expiresAt
	c.putRow(key, &row)
}

func (c *Catalog) removeIdempotencyRecord(key string) {
	c.updateIdempotencyUsage(getRow[idempotencyRecordRow](&c.overlay, key), -1)
	c.removeRow(key)
}

// updateIdempotencyUsage adds the size of row, multiplied by sign, to the usage of row.ChargedToken.
func (c *Catalog) updateIdempotencyUsage(row *idempotencyRecordRow, sign int64) {
	if row == nil || row.ChargedToken.IsZero() {
		return
	}
	c.addTokenUsage(idempotencyUsageTable, row.ChargedToken, sign*int64(idempotencyRecordOverheadBytes+len(row.Data)))
}

func (c *Catalog) addTokenUsage(table string, token model.TokenID, addedBytes int64) {
	key := table + string(token[:])
	if usedBytes := c.getTokenUsage(table, token) + addedBytes; usedBytes > 0 {
		c.putRow(key, new(numberRow(usedBytes)))
	} else {
		c.removeRow(key)
	}
}

// GetIdempotencyUsage returns the bytes of this shard's idempotency records that are charged to token.
func (c *Catalog) GetIdempotencyUsage(token model.TokenID) int64 {
	return c.getTokenUsage(idempotencyUsageTable, token)
}

func (c *Catalog) getTokenUsage(table string, token model.TokenID) int64 {
	return int64(c.getNumber(table + string(token[:])))
}

// GetIdempotencyRecord returns the result recorded under idempotency, which may be empty. It returns
// nil if there is none or idempotency is nil.
func (c *Catalog) GetIdempotencyRecord(idempotency *model.Idempotency) ([]byte, error) {
	if idempotency == nil {
		return nil, nil
	}
	row := getRow[idempotencyRecordRow](&c.overlay, idempotencyRecordTable+string(idempotency.Key[:]))
	if row == nil {
		return nil, nil
	}
	hasBothIDs := !row.ExpectedID.IsZero() && !idempotency.ExpectedID.IsZero()
	if row.Fingerprint != idempotency.Fingerprint || hasBothIDs && row.ExpectedID != idempotency.ExpectedID {
		return nil, status.Errorf(status.Conflict, "the Idempotency-Key was already used with a different request")
	}
	return append([]byte{}, row.Data...), nil
}
