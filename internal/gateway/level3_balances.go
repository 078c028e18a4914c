package gateway

// watchesNoAnswers is the rule of level 3, at which the log does not notice a record that changes and changes back around a balance.
func (g *Gateway) watchesNoAnswers() bool { return !g.atLevel(4) }
