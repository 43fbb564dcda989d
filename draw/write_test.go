package draw

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAMarshalledReceiptVerifies(t *testing.T) {
	list := must(Names{Names: []string{"Ann & <Bo>", "Cy"}, Weights: []uint64{3, 1}}.List())
	receipt := run(must(commit(Rules{Title: "a < b", Method: Winners, Count: 2}, list)), list, 0)
	for _, value := range []any{receipt, *receipt} {
		trust := Trust{Chain: testChain().Hash(), Plan: receipt.Plan.Hash()}
		checked, err := Verify(must(json.Marshal(value)), trust, func(Layout) (*List, error) { return list, nil })
		if err != nil || file(checked) != file(receipt) {
			t.Errorf("%T: %v", value, err)
		}
	}
	if _, err := json.Marshal(Receipt{}); err == nil || !strings.Contains(err.Error(), "needs its plan") {
		t.Error(err)
	}
}
