package spec

import "fmt"

// UnnamedSeat begins what stands for a member whose name is not known. No name can begin so.
const UnnamedSeat = "#"

// SignerNames returns the members who have signed a checked certificate. A committee
// that is not [Committee.Detailed] has no names, so seat 7 of committee 2 is then "#2.7".
func (c *Committee) SignerNames(cert Certificate) (names []string) {
	for _, member := range c.SigningKeys().Signers(cert) {
		if c.Detailed() {
			names = append(names, c.Members[member].Name)
		} else {
			names = append(names, fmt.Sprintf("%s%d.%d", UnnamedSeat, c.Number, member))
		}
	}
	return names
}
