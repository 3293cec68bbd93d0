package racequeue

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

const name = "team/app"

// branch simulates one ref and its Git clients, in the virtual time of synctest.
type branch struct {
	table *Table
	ref   string
	mutex sync.Mutex
	tip   int
}

// runWithTable also checks that the table frees its memory after the test's races.
func runWithTable(t *testing.T, test func(t *testing.T, main *branch)) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		test(t, &branch{table: table, ref: "refs/heads/main"})
		time.Sleep(MaxWait + 2*raceTimeout)
		require.Nil(t, table.lockRepository(name))
	})
}

func (b *branch) readTip(ctx context.Context, token byte, isPush bool) (tip int, wait time.Duration) {
	start := time.Now()
	if b.table.MustWait(name, model.TokenID{token}, isPush) {
		b.table.Wait(ctx, name, model.TokenID{token}, isPush, time.Hour)
	}
	if isPush {
		b.table.RecordAdvertisement(name, model.TokenID{token})
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tip, time.Since(start)
}

func (b *branch) postPush(token byte, old int) (hasWon bool) {
	b.mutex.Lock()
	rejections := []string{protocol.StaleReason}
	if hasWon = b.tip == old; hasWon {
		b.tip, rejections = old+1, nil
	}
	b.mutex.Unlock()
	b.table.RecordPush(name, model.TokenID{token}, true, []model.RefUpdate{{Name: b.ref}}, rejections)
	return hasWon
}

// push posts only if the advertised tip is old, like Git.
func (b *branch) push(ctx context.Context, token byte, old int) bool {
	tip, _ := b.readTip(ctx, token, true)
	time.Sleep(5 * time.Millisecond)
	return tip == old && b.postPush(token, old)
}

func (b *branch) measureFetchWait(ctx context.Context, token byte) time.Duration {
	_, wait := b.readTip(ctx, token, false)
	return wait
}

type raceShape struct {
	rebaseDuration time.Duration
	// sharesToken gives all writers one token. With pushesFirst, a winner pushes its next commit without a fetch.
	sharesToken, pushesFirst bool
	// stalledCount writers wait a minute between their fetch and their push.
	stalledCount                      int
	maxAttemptsPerWin, minUtilization float64
}

const writerCount = 16

// runRace returns the counts of the writers that do not stall.
func (b *branch) runRace(ctx context.Context, shape raceShape, duration time.Duration) (winCounts, attemptCounts [writerCount]int) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var writers sync.WaitGroup
	for index := range writerCount + shape.stalledCount {
		writers.Go(func() {
			token, random := byte(index), rand.New(rand.NewPCG(uint64(index), 0))
			if shape.sharesToken {
				token = 0
			}
			for tip, hasWon := 0, true; ctx.Err() == nil; {
				if !hasWon || !shape.pushesFirst {
					tip, _ = b.readTip(ctx, token, false)
				}
				if index >= writerCount {
					time.Sleep(time.Minute)
					b.push(ctx, token, -1)
					continue
				}
				if !hasWon || !shape.pushesFirst {
					time.Sleep(shape.rebaseDuration/2 + time.Duration(random.Int64N(int64(shape.rebaseDuration))))
				}
				if hasWon = b.push(ctx, token, tip); hasWon {
					tip++
					winCounts[index]++
				}
				attemptCounts[index]++
			}
		})
	}
	writers.Wait()
	return winCounts, attemptCounts
}

func TestTable_letsEveryWriterWinWithFewAttempts(t *testing.T) {
	for description, shape := range map[string]raceShape{
		"own tokens":      {rebaseDuration: 20 * time.Millisecond, maxAttemptsPerWin: 1.1, minUtilization: 0.9},
		"shared token":    {rebaseDuration: 20 * time.Millisecond, sharesToken: true, maxAttemptsPerWin: 1.1, minUtilization: 0.9},
		"slow writers":    {rebaseDuration: 900 * time.Millisecond, maxAttemptsPerWin: 1.3, minUtilization: 0.9},
		"stalled writers": {rebaseDuration: 50 * time.Millisecond, stalledCount: 3, maxAttemptsPerWin: 1.1, minUtilization: 0.9},
		"push first":      {rebaseDuration: 20 * time.Millisecond, pushesFirst: true, maxAttemptsPerWin: 2.1, minUtilization: 0.9},
	} {
		runWithTable(t, func(t *testing.T, main *branch) {
			const turnCount = 4000
			main.postPush(255, -1)
			winCounts, attemptCounts := main.runRace(t.Context(), shape, turnCount*(shape.rebaseDuration+5*time.Millisecond))
			require.Greater(t, float64(main.tip), shape.minUtilization*turnCount, description)
			for index, winCount := range winCounts {
				require.InEpsilon(t, main.tip/writerCount, winCount, 0.1, description)
				require.Less(t, float64(attemptCounts[index]), shape.maxAttemptsPerWin*float64(winCount), description)
			}
		})
	}
}

func TestTable_delaysOnlyATokenThatHasJustLost(t *testing.T) {
	runWithTable(t, func(t *testing.T, main *branch) {
		const holder, loser, other = 1, 2, 3
		ctx, topic := t.Context(), &branch{table: main.table, ref: "refs/heads/topic"}
		occupyTurn := func() {
			main.postPush(holder, -1)
			main.readTip(ctx, holder, false)
		}
		for description, prepare := range map[string]func(){
			"reader":            func() {},
			"another branch":    func() { topic.push(ctx, other, topic.tip) },
			"never lost":        func() { main.push(ctx, other, main.tip) },
			"lost another race": func() { topic.postPush(other, -1) },
			"lost long ago":     func() { main.postPush(other, -1); time.Sleep(raceTimeout) },
			"won after a loss": func() {
				main.postPush(other, -1)
				main.postPush(other, main.tip)
				time.Sleep(winnerTimeout)
			},
		} {
			main.postPush(holder, -1)
			prepare()
			occupyTurn()
			require.Zero(t, main.measureFetchWait(ctx, other), description)
			require.False(t, main.push(ctx, loser, -1))
			require.Positive(t, main.measureFetchWait(ctx, loser), description)
			require.Zero(t, main.measureFetchWait(ctx, loser), "one attempt is followed by one wait")
			time.Sleep(2 * MaxWait)
		}
	})
}

func TestTable_boundsEveryWait(t *testing.T) {
	for _, movePeriod := range []time.Duration{time.Hour, time.Second} {
		runWithTable(t, func(t *testing.T, main *branch) {
			var waits [200]time.Duration
			var writers sync.WaitGroup
			for index := range waits {
				main.postPush(byte(index), -1)
				writers.Go(func() { waits[index] = main.measureFetchWait(t.Context(), byte(index)) })
			}
			for start := time.Now(); time.Since(start) <= MaxWait; main.postPush(255, main.tip) {
				time.Sleep(movePeriod)
			}
			writers.Wait()
			maxExpected := map[bool]time.Duration{true: maxIdleTurnCount * maxTurnTimeout, false: MaxWait}[movePeriod == time.Hour]
			for _, wait := range waits {
				require.LessOrEqual(t, wait, maxExpected)
			}
		})
	}
}

func TestTable_Wait_leavesTheQueueWhenItsClientDoes(t *testing.T) {
	runWithTable(t, func(t *testing.T, main *branch) {
		for token := range byte(3) {
			main.postPush(token, -1)
		}
		main.readTip(t.Context(), 0, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.Equal(t, time.Millisecond, main.measureFetchWait(ctx, 1))
		main.postPush(0, 0)
		require.Zero(t, main.measureFetchWait(t.Context(), 2))
	})
}

// runBystanders returns how many of the fetches that follow attempt have waited. Every client repeats both each second.
func (b *branch) runBystanders(ctx context.Context, tokens []byte, attempt func(token byte)) (delayedCount, fetchCount int) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	var mutex sync.Mutex
	for index, token := range tokens {
		clients.Go(func() {
			for time.Sleep(time.Duration(index) * 7 * time.Millisecond); ctx.Err() == nil; time.Sleep(time.Second) {
				attempt(token)
				wait := b.measureFetchWait(ctx, token)
				mutex.Lock()
				fetchCount, delayedCount = fetchCount+1, delayedCount+int(min(wait, 1))
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	return delayedCount, fetchCount
}

func TestTable_rarelyDelaysClientsThatDoNotWriteTheBranch(t *testing.T) {
	ownTokens, sharedToken := []byte{1, 2, 3, 4, 5, 6, 7, 8}, make([]byte, 32)
	for description, shape := range map[string]struct {
		tokens []byte
		// With hasWriter, token 0 keeps pushing to the branch. Without pushesTopic, each push of the others is up to date.
		hasWriter, pushesTopic bool
		maxDelayedShare        float64
	}{
		"up-to-date pushes":                    {tokens: ownTokens, maxDelayedShare: 0.005},
		"up-to-date pushes of a shared token":  {tokens: sharedToken, maxDelayedShare: 0.005},
		"up-to-date pushes beside a writer":    {tokens: ownTokens, hasWriter: true, maxDelayedShare: 0.1},
		"other branches of the writer's token": {tokens: sharedToken, hasWriter: true, pushesTopic: true, maxDelayedShare: 0.005},
	} {
		t.Run(description, func(t *testing.T) {
			runWithTable(t, func(t *testing.T, main *branch) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				main.postPush(0, -1)
				go func() {
					for ; shape.hasWriter && ctx.Err() == nil; time.Sleep(700 * time.Millisecond) {
						tip, _ := main.readTip(ctx, 0, false)
						main.push(ctx, 0, tip)
					}
				}()
				delayedCount, fetchCount := main.runBystanders(ctx, shape.tokens, func(token byte) {
					main.readTip(ctx, token, true)
					if time.Sleep(100 * time.Millisecond); shape.pushesTopic {
						main.table.RecordPush(name, model.TokenID{token}, true, []model.RefUpdate{{Name: "refs/heads/topic"}}, nil)
					}
				})
				require.Less(t, float64(delayedCount), shape.maxDelayedShare*float64(fetchCount), "of %d fetches", fetchCount)
			})
		})
	}
}

func TestTable_givesNoFurtherTurnsToWritersThatAreSlowerThanAnyTurn(t *testing.T) {
	runWithTable(t, func(t *testing.T, main *branch) {
		const turnCount = 8000
		shape := raceShape{rebaseDuration: 200 * time.Millisecond, stalledCount: 50}
		main.postPush(255, -1)
		main.runRace(t.Context(), shape, turnCount*(shape.rebaseDuration+5*time.Millisecond))
		require.Greater(t, float64(main.tip), 0.8*turnCount)
	})
}

func TestTable_slowWritersDoNotDelayAFastOne(t *testing.T) {
	for _, slowDuration := range []time.Duration{1500 * time.Millisecond, 3 * time.Second} {
		runWithTable(t, func(t *testing.T, main *branch) {
			const slowCount, warmup, duration = 50, 3 * time.Minute, 20 * time.Minute
			main.postPush(255, -1)
			start := time.Now()
			var longestWait time.Duration
			var winCounts [2]atomic.Int64
			var writers sync.WaitGroup
			for token := range byte(1 + slowCount) {
				writers.Go(func() {
					random := rand.New(rand.NewPCG(uint64(token), 0))
					if token == 0 {
						time.Sleep(time.Minute) // The others have formed a queue.
					}
					for time.Since(start) < duration {
						tip, wait := main.readTip(t.Context(), token, false)
						rebaseDuration := slowDuration
						if token == 0 {
							if rebaseDuration = 200 * time.Millisecond; time.Since(start) > warmup {
								longestWait = max(longestWait, wait)
							}
						}
						time.Sleep(rebaseDuration + time.Duration(random.Int64N(int64(rebaseDuration/10))))
						if main.push(t.Context(), token, tip) {
							winCounts[min(token, 1)].Add(1)
						}
					}
				})
			}
			writers.Wait()
			t.Logf("slow writers of %v: %d wins, against %d of the fast one, which waited at most %v", slowDuration, winCounts[1].Load(), winCounts[0].Load(), longestWait)
			require.LessOrEqual(t, longestWait, 2*maxTurnTimeout)
		})
	}
}
