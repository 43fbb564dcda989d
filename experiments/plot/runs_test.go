package main

import (
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/plot/plotter"
)

const head = "plot,series,size,lag_p99_ms\n"

func TestEveryRunIsKept(t *testing.T) {
	rows := "members,new,120,900\nmembers,old,120,15\nmembers,new,30,4\n" +
		"members,new,120,12\nmembers,new,120,13\nmembers,new,30,6\n"
	all, err := readRuns(strings.NewReader(head + rows))
	if err != nil {
		t.Fatal(err)
	}
	list := all["members"]
	if len(list) != 2 || len(list[0].runs) != 5 || len(list[1].runs) != 1 {
		t.Fatalf("got the series %v", list)
	}
	if got, want := list[0].medians(), (plotter.XYs{{X: 30, Y: 5}, {X: 120, Y: 13}}); !slices.Equal(got, want) {
		t.Errorf("the medians are %v, want %v", got, want)
	}
}

func TestARunThatCannotBeDrawnIsRefused(t *testing.T) {
	for _, row := range []string{"members,new,120,never", "members,new,120,inf", "members,new,0,5", "mirrors,new,1,5"} {
		if _, err := readRuns(strings.NewReader(head + row)); err == nil || !strings.Contains(err.Error(), "row 2") {
			t.Errorf("%s: got %v, want an error that names the row", row, err)
		}
	}
}
