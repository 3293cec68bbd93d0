package model

// ForkCountLimit allows Token and the tokens derived from it MaxForks forks in all.
type ForkCountLimit struct {
	Token    TokenID `msg:"t"`
	MaxForks uint32  `msg:"m"`
}

// ForkCharge counts one fork against each of Limits. The shard of the first token stores all their counts.
type ForkCharge struct {
	// Limits is not empty. Each token is derived from the previous one.
	Limits []ForkCountLimit `msg:"l"`
	// ExpiresAt is a time after which no node accepts the token that forks, in Unix milliseconds.
	ExpiresAt int64 `msg:"x"`
	// IsCancelled is set once the fork can no longer become live.
	IsCancelled bool `msg:"c,omitempty"`
}
