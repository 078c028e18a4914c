package catalog

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// threshold is the total of one argument that a workflow may reach with no approval.
type threshold struct {
	argument string
	most     *big.Rat
}

func (t *Tool) parseApproval(in *table) {
	if in.has("approval") {
		if t.Approval = in.duration("approval", day, time.Second, 30*day); t.Tier == Read {
			in.failf("approval", "is for tools that change something, and this one only reads")
		}
	}
	if !in.has("approval_above") {
		return
	}
	above := in.table("approval_above")
	if t.Approval == 0 || len(above.keys()) == 0 {
		in.failf("approval_above", `needs approval, and an argument with its amount, such as { amount = "500.00" }`)
	}
	for _, argument := range above.keys() {
		most := amountOf(fmt.Sprint(above.values[argument]))
		if most == nil || most.Sign() < 0 {
			above.failf(argument, `must be an amount of 0 or more, such as 500 or "500.00"`)
		}
		t.thresholds = append(t.thresholds, threshold{argument, most})
	}
}

var plainDecimal = regexp.MustCompile(`^-?\d{1,40}(\.\d{1,40})?([eE][-+]?\d{1,2})?$`)

// amountOf returns nil unless a text is a decimal number of an ordinary size.
func amountOf(text string) *big.Rat {
	if !plainDecimal.MatchString(text) {
		return nil
	}
	amount, _ := new(big.Rat).SetString(text)
	return amount
}

// NeedsApproval takes the arguments of all of a run's calls of the tool. Only amounts that are plainly small enough do without.
// They count together, and whatever their sign. Otherwise:
//
//	a refund above 500 needs a yes     the model makes two of 400, or a charge of -800
func (t *Tool) NeedsApproval(calls [][]byte) bool {
	for _, limit := range t.thresholds {
		total := new(big.Rat)
		for _, arguments := range calls {
			amount := amountIn(arguments, limit.argument)
			if amount == nil || total.Add(total, amount.Abs(amount)).Cmp(limit.most) > 0 {
				return true
			}
		}
	}
	return t.Approval > 0 && len(t.thresholds) == 0
}

// amountIn returns nil unless just one member could be taken for an argument, and that is a plain number or the string of one.
func amountIn(arguments []byte, name string) (amount *big.Rat) {
	found := 0
	gjson.ParseBytes(arguments).ForEach(func(key, value gjson.Result) bool {
		if strings.EqualFold(key.Str, name) {
			found++
		}
		if key.Str == name {
			amount = amountOf(strings.Trim(value.Raw, `"`))
		}
		return true
	})
	if found != 1 {
		return nil
	}
	return amount
}
