package client_test

import (
	"errors"
	"fmt"
	"testing"

	"sluice/api"
	"sluice/client"
)

func TestAJoinedErrorIsRetryableIfAnyOfItsMembersIs(t *testing.T) {
	final, passing := api.Errorf(api.Error_INVALID, "no"), api.Errorf(api.Error_UNAVAILABLE, "not now")
	if _, ok := client.Retryable(fmt.Errorf("both: %w", errors.Join(final, passing))); !ok {
		t.Error("a passing error was hidden by the final one before it")
	}
	if _, ok := client.Retryable(errors.Join(final, errors.New("other"))); ok {
		t.Error("final errors are retryable")
	}
}
