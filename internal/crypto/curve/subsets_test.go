package curve

import "testing"

// A subset that was left out, or came twice, would weaken AllInG1 and fail no other test.
func TestEachBitOfEachPassGetsItsOwnSubset(t *testing.T) {
	const passes, width = 2, 4
	buckets, want := make([]G1, passes<<width), make([]G1, passes*width)
	for i := range buckets {
		if i%5 > 0 {
			buckets[i] = HashToG1("test", []byte{byte(i)})
		}
		for bit := range width {
			if at := (width-1-bit)*passes + i>>width; i>>bit&1 == 1 {
				want[at] = Add1(want[at], buckets[i])
			}
		}
	}
	got := subsetSums(NewBatch[G1](), buckets, width)
	for i := range want {
		if len(got) != len(want) || got[i] != want[i] {
			t.Fatalf("subset %d of %d is wrong", i, len(got))
		}
	}
}

func TestAnyNumberOfPointsGetsEnoughSubsets(t *testing.T) {
	for _, s := range []Strength{Alone, Jointly} {
		for count := 0; count < 1<<24; count += 1 + count/2 {
			if passes, width := s.subsets(count); passes*width < 8*int(s) || width > 16 {
				t.Errorf("%d points get %d passes of %d subsets at a strength of %d", count, passes, width, s)
			}
		}
	}
}
