// Package health defines what a component tells operators about itself. Package
// status gathers these values for `lamina status` and the status page.
//
// Text is shown verbatim to anyone with the admin token, so it must hold no item
// data and no secret.
package health

// Problem is a condition that an operator should act on.
type Problem struct {
	// Message states the condition in the user's terms, as a lowercase clause.
	Message string `json:"message"`
	// Action is the next step, as a sentence.
	Action string `json:"action"`
	// IsWarning marks a risk that leaves the cluster healthy, such as a missing backup.
	IsWarning bool `json:"warning,omitempty"`
}

// Fact is a line of information, such as the latest restorable time.
type Fact struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Findings is the result of one component's check.
type Findings struct {
	Problems []Problem `json:"problems,omitempty"`
	Facts    []Fact    `json:"facts,omitempty"`
}
