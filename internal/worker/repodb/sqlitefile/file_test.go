package sqlitefile

import (
	"bytes"
	"database/sql/driver"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
)

const rowIDRootPage, keyedRootPage = 2, 3

type testRow struct {
	key, number int64
	data        string
}

// buildDatabase has SQLite store the same rows, which it returns in key order, in both kinds of table.
func buildDatabase(t *testing.T, random *rand.Rand, pageSize, rowCount int) (content []byte, rows []testRow) {
	opened, err := (&sqlite3.SQLiteDriver{}).Open(":memory:")
	require.NoError(t, err)
	defer opened.Close()
	connection := opened.(*sqlite3.SQLiteConn)
	execute := func(statement string, arguments ...driver.Value) {
		_, err := connection.Exec(statement, arguments)
		require.NoError(t, err)
	}
	execute(fmt.Sprintf(`PRAGMA page_size = %d; CREATE TABLE by_id(key, number, data);
		CREATE TABLE by_key(key PRIMARY KEY, number, data) WITHOUT ROWID`, pageSize))
	rows = make([]testRow, rowCount)
	for _, index := range random.Perm(rowCount) {
		data := make([]byte, 1+random.IntN(3*pageSize)>>random.IntN(6))
		for offset := range data {
			data[offset] = byte(random.Uint32())
		}
		row := testRow{key: int64(index-rowCount/2) << 50, number: int64(random.Uint64()) >> random.IntN(64), data: string(data)}
		execute(`INSERT INTO by_id(rowid, key, number, data) VALUES (?1, ?1, ?2, ?3)`, row.key, row.number, data)
		rows[index] = row
	}
	execute(`INSERT INTO by_key SELECT * FROM by_id; DELETE FROM by_id WHERE number % 5 = 2; DELETE FROM by_key WHERE number % 5 = 2`)
	content, err = connection.Serialize("main")
	require.NoError(t, err)
	return content, slices.DeleteFunc(rows, func(row testRow) bool { return row.number%5 == 2 })
}

func collectRows(traverse func(visit func(*Row) error) error) ([]testRow, error) {
	rows := []testRow{}
	err := traverse(func(row *Row) error {
		rows = append(rows, testRow{row.ReadInteger(0), row.ReadInteger(1), string(row.ReadBlob(2))})
		return nil
	})
	return rows, err
}

func TestFile_readsWhatSQLiteWrote(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		content, rows := buildDatabase(t, random, minPageSize<<(seed%4), random.IntN(1+int(seed*seed*4)))
		file, err := Open(bytes.NewReader(content), int64(len(content)), content[:HeaderSize+random.IntN(len(content)-HeaderSize)])
		require.NoError(t, err)
		requireRows := func(expected []testRow, traverse func(visit func(*Row) error) error) {
			actual, err := collectRows(traverse)
			require.NoError(t, err, "seed %d", seed)
			require.True(t, slices.Equal(expected, actual), "seed %d", seed)
		}
		for _, rootPage := range []uint32{rowIDRootPage, keyedRootPage} {
			requireRows(rows, func(visit func(*Row) error) error { return file.ScanTable(rootPage, visit) })
			requireRows(rows[max(0, len(rows)-1):], func(visit func(*Row) error) error { return file.ReadLastRow(rootPage, visit) })
		}
		for first := 0; first < len(rows); first += 1 + random.IntN(200) {
			firstID := rows[first].key - random.Int64N(2)
			requireRows(rows[first:], func(visit func(*Row) error) error { return file.ScanTableFrom(rowIDRootPage, firstID, visit) })
		}
	}
}

func TestFile_damageGivesRowsOrErrInvalid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	intact, _ := buildDatabase(t, random, minPageSize, 30)
	failureCount := 0
	checkError := func(_ []testRow, err error) {
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			failureCount++
		}
	}
	for range 10_000 {
		damaged := slices.Clone(intact)
		for range 1 + random.IntN(8) {
			// Headers and page numbers are at the start of a page.
			offset := random.IntN(len(damaged)/minPageSize)*minPageSize + random.IntN(minPageSize)>>random.IntN(7)
			damaged[offset] = byte(random.Uint32()) >> random.IntN(4)
		}
		file, err := Open(bytes.NewReader(damaged), int64(len(damaged)), damaged)
		checkError(nil, err)
		for rootPage := uint32(rowIDRootPage); err == nil && rootPage <= keyedRootPage; rootPage++ {
			checkError(collectRows(func(visit func(*Row) error) error { return file.ScanTable(rootPage, visit) }))
			checkError(collectRows(func(visit func(*Row) error) error { return file.ReadLastRow(rootPage, visit) }))
		}
	}
	require.Greater(t, failureCount, 1000)
}
