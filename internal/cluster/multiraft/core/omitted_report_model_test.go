package core

import (
	"flag"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

// This file explores every state of an abstract group of five voters, of which one loses its disk once and rejoins
// without one report. A message is an atomic step, and the votes and acknowledgments that a node has counted stay counted.

var modelMaxTerm = flag.Int("model-terms", 2, "highest term in the model of an omitted report")

const (
	modelVoterCount = 5
	modelQuorum     = 3
	// The voters from 1 to modelCandidateCount campaign, and voter 0 loses its disk.
	modelCandidateCount = 2
)

// modelRule is a variant of the rule in omitted_report.go.
type modelRule struct {
	termMargin       uint8
	preVoteSetsTerms bool
}

type modelVoter struct {
	term     uint8
	hasVoted bool
	// log has one bit for each term, because a leader appends one entry. A greater value is a better log.
	log uint8
	// votes and acknowledgments are sets of voters, for the current term.
	votes, acknowledgments uint8
}

type rejoinPhase uint8

const (
	beforeLoss rejoinPhase = iota
	collectingTerms
	collectingLogs
	admitted
)

type modelState struct {
	voters [modelVoterCount]modelVoter
	phase  rejoinPhase
	// reporters is the set of voters that have answered in this phase.
	reporters, highestTerm, minTerm, floor uint8
	// committed has the terms whose leaders have committed their entry, and leaderLogs has that of the leader of each term.
	committed  uint8
	leaderLogs [8]uint8
	violation  uint8
}

const (
	twoLeadersInATerm = iota + 1
	leaderLacksCommit
)

func (v *modelVoter) raiseTerm(term uint8) {
	if term > v.term {
		*v = modelVoter{term: term, log: v.log}
	}
}

func (s *modelState) canAnswer(voter int, term uint8) bool {
	return (voter != 0 || s.phase == beforeLoss || s.phase == admitted) && s.voters[voter].term <= term
}

func (s *modelState) acceptsLog(voter int, log uint8) bool {
	return log >= s.voters[voter].log && (voter != 0 || log >= s.floor)
}

func (s modelState) visitCampaigns(rule modelRule, candidate int, visit func(modelState)) {
	own := s.voters[candidate]
	if int(own.term) >= *modelMaxTerm {
		return
	}
	raised := s // The restart of another voter can raise a term without an election.
	raised.voters[candidate].raiseTerm(own.term + 1)
	visit(raised)
	for first := range modelVoterCount {
		for second := range first {
			next, isGranted := s, first != candidate && second != candidate
			for _, voter := range []int{first, second} {
				if isGranted = isGranted && s.canAnswer(voter, own.term) && s.acceptsLog(voter, own.log); rule.preVoteSetsTerms {
					next.voters[voter].raiseTerm(own.term)
				}
			}
			if next.voters[candidate] = (modelVoter{term: own.term + 1, hasVoted: true, log: own.log, votes: 1 << candidate}); isGranted {
				visit(next)
			}
		}
	}
}

// exchangeMessage sends the vote request or the log of sender to voter.
func (s modelState) exchangeMessage(sender, voter int) modelState {
	own, other := &s.voters[sender], &s.voters[voter]
	if own.votes == 0 || sender == voter || !s.canAnswer(voter, own.term) {
		return s
	}
	if other.raiseTerm(own.term); own.acknowledgments != 0 {
		other.log, other.hasVoted, other.votes = own.log, true, 0
		if own.acknowledgments |= 1 << voter; bits.OnesCount8(own.acknowledgments) >= modelQuorum {
			s.committed, own.acknowledgments = s.committed|1<<own.term, 1<<modelVoterCount-1
		}
	} else if !other.hasVoted && s.acceptsLog(voter, own.log) {
		if other.hasVoted, own.votes = true, own.votes|1<<voter; bits.OnesCount8(own.votes) >= modelQuorum {
			if s.leaderLogs[own.term] != 0 {
				s.violation = twoLeadersInATerm
			}
			own.log, own.votes, own.acknowledgments = own.log|1<<own.term, 1<<sender, 1<<sender
			s.leaderLogs[own.term] = own.log
		}
	}
	for term, log := range s.leaderLogs {
		if earlier := s.committed & (1<<term - 1); log != 0 && log&earlier != earlier {
			s.violation = leaderLacksCommit
		}
	}
	return s
}

func (s modelState) collectReport(rule modelRule, voter int) modelState {
	reporter := &s.voters[voter]
	if s.phase == collectingLogs {
		reporter.raiseTerm(s.minTerm)
		s.floor = max(s.floor, reporter.log)
	}
	s.highestTerm, s.reporters = max(s.highestTerm, reporter.term), s.reporters|1<<voter
	if bits.OnesCount8(s.reporters) < modelVoterCount-2 {
		return s
	}
	if s.phase, s.reporters, s.minTerm = s.phase+1, 0, s.highestTerm+rule.termMargin; s.phase == admitted {
		s.voters[0], s.highestTerm, s.minTerm = modelVoter{term: s.highestTerm, hasVoted: true}, 0, 0
	}
	return s
}

// findViolation returns the first violation that rule allows, or 0.
func findViolation(rule modelRule) (violation uint8, stateCount int) {
	seen, pending := map[modelState]bool{{}: true}, []modelState{{}}
	visit := func(s modelState) {
		if violation = max(violation, s.violation); !seen[s] && int(s.minTerm) <= *modelMaxTerm {
			seen[s], pending = true, append(pending, s)
		}
	}
	for ; len(pending) > 0 && violation == 0; pending = pending[1:] {
		s := pending[0]
		for candidate := 1; candidate <= modelCandidateCount; candidate++ {
			s.visitCampaigns(rule, candidate, visit)
			for voter := range modelVoterCount {
				visit(s.exchangeMessage(candidate, voter))
			}
		}
		for voter := 1; voter < modelVoterCount && (s.phase == collectingTerms || s.phase == collectingLogs); voter++ {
			visit(s.collectReport(rule, voter))
		}
		if s.phase == beforeLoss {
			s.phase, s.voters[0] = collectingTerms, modelVoter{}
			visit(s)
		}
	}
	return violation, len(seen)
}

func TestOmittedReport_isSafeInTheModelOnlyWithBothRules(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for _, rule := range []modelRule{{0, false}, {0, true}, {1, false}, {1, true}} {
		violation, stateCount := findViolation(rule)
		t.Logf("%+v: violation %d, %d states", rule, violation, stateCount)
		require.Equal(t, rule == modelRule{1, true}, violation == 0)
	}
}
