// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Curve, Invalid, Malformed} from "./Curve.sol";
import {Key, Keys} from "./Keys.sol";

/// @notice The specification's Hash(tag, x).
function tagged(string memory tag, bytes memory x) pure returns (bytes32) {
    return sha256(abi.encodePacked("tallyglass/v1/", tag, hex"00", x));
}

/// @title A verifier of one Tallyglass chain
/// @notice It has no owner. Whoever finds that `CHAIN` is the hash that they trust need trust nothing else about it.
/// The steps that comments name are those of docs/SPEC.md.
contract Beacon {
    struct Genesis {
        uint64 startMs;
        uint64 periodMs;
        uint64 roundsPerEpoch;
        uint64 cap;
        uint64 lookaheadMs;
        uint64 timeoutMs;
        uint64 blocksPerTerm;
        string form;
        bytes32 keysHash;
        bytes32 membersHash;
    }

    struct Committee {
        bytes32 id;
        uint64 firstEpoch;
        address roster;
    }

    uint256 private constant HEADER = 296;
    uint256 private constant END_MS = 253402300799999;
    /// @dev How long a handover can be contested. Its signers' keys may leak in the end, and must then stop nothing.
    uint256 private constant CONTEST = 7 days;

    bytes32 public immutable CHAIN;
    uint256 public immutable START_MS;
    uint256 public immutable PERIOD_MS;
    uint256 private immutable ROUNDS;
    uint256 private immutable CAP;
    uint256 private immutable DEPTH;
    bytes32 private immutable FIRST_KEYS;

    Committee[] public committees;
    /// @notice Two histories were proved, so the contract accepts nothing more.
    bool public conflicted;
    uint64 private acceptedEpochs; // one more than the newest epoch of an accepted round
    mapping(bytes32 id => uint256 numberPlusOne) private known;
    mapping(bytes32 headerAndCertificate => bool passed) private certified;
    mapping(uint64 epoch => bytes32 root) private roots; // of the epochs that have given a value
    mapping(uint256 handover => uint256 time) private finalAt;
    mapping(address roster => bool ours) private shelved;

    event Shelved(address roster);
    event Handover(uint256 indexed number, bytes32 committee, uint64 firstEpoch);
    event Conflict(bytes32 committee);

    /// @notice The input cannot be judged until somebody has passed on the handovers before it.
    error Unknown();
    error Conflicted();

    constructor(Genesis memory g) {
        bytes32 id = tagged("committee", abi.encodePacked(bytes32(0), uint64(0), g.keysHash, g.membersHash));
        bytes memory shape = abi.encodePacked(id, g.startMs, g.periodMs, g.roundsPerEpoch, g.cap);
        CHAIN = tagged("chain", abi.encodePacked(shape, g.lookaheadMs, g.timeoutMs, g.blocksPerTerm, g.form));
        (START_MS, PERIOD_MS, ROUNDS, CAP, FIRST_KEYS) = (g.startMs, g.periodMs, g.roundsPerEpoch, g.cap, g.keysHash);
        uint256 depth = 0;
        while (1 << depth < g.roundsPerEpoch) ++depth;
        DEPTH = depth;
        committees.push(Committee(id, 0, address(0)));
        known[id] = 1;
    }

    /// @notice Stores some of the first committee's keys, since all of them may be too much for one transaction.
    function shelve(bytes[] calldata points) external returns (address roster) {
        for (uint256 i = 0; i < points.length; ++i) if (points[i].length != 192) revert Malformed("a key's length");
        roster = Keys.saveRoster(Keys.shelve(points));
        shelved[roster] = true;
        emit Shelved(roster);
    }

    /// @notice Takes the first committee's keys, as the results of `shelve` in their order.
    function begin(address[] calldata rosters) external {
        uint256 count = 0;
        for (uint256 i = 0; i < rosters.length; ++i) {
            if (!shelved[rosters[i]]) revert Invalid("not a result of shelve");
            count += Keys.readRoster(rosters[i]).length;
        }
        Key[] memory keys = new Key[](count);
        count = 0;
        for (uint256 i = 0; i < rosters.length; ++i) {
            Key[] memory part = Keys.readRoster(rosters[i]);
            for (uint256 j = 0; j < part.length; ++j) keys[count++] = part[j];
        }
        if (keysHash(keys) != FIRST_KEYS) revert Invalid("not the genesis' keys");
        if (committees[0].roster == address(0)) committees[0].roster = Keys.saveRoster(keys);
    }

    /// @notice Checks a round, and returns its number and value. The caller must see that it is the round it wants.
    /// @param round The binary form of section 5.
    /// @param ys The y of its opening, of its V and of its certificate's signature.
    function verify(bytes calldata round, bytes calldata ys) external returns (uint64 number, bytes32 randomness) {
        if (conflicted) revert Conflicted();
        uint256 signedAt = 152 + 32 * DEPTH;
        if (round.length < signedAt + HEADER + 49 || round.length > signedAt + HEADER + 176 || ys.length != 192) {
            revert Malformed("wrong length");
        }
        bytes calldata signed = round[signedAt:];
        accept(signed, ys[144:]);
        number = uint64(bytes8(round));
        if (number == 0 || dueMs(number) > END_MS || (number - 1) / ROUNDS != epochOf(signed)) {
            revert Invalid("not this round's epoch");
        }
        if (rootOf(round) != bytes32(signed[136:168])) revert Invalid("not this round's V");
        bytes memory opening = Curve.g1(bytes.concat(round[8:56], ys[:48]));
        if (!Curve.pairs(opening, Curve.H, Curve.g2(bytes.concat(round[56:152], ys[48:144])))) {
            revert Invalid("the opening does not match V");
        }
        randomness = tagged("value", bytes.concat(CHAIN, round[:56]));
    }

    /// @notice Takes one handover (section 11). Anybody may pass it on, and somebody should, as soon as it exists.
    /// @param ys The y of its certificate's signature, and then of each key that comes.
    function follow(bytes calldata handover, bytes calldata ys) external {
        if (conflicted) revert Conflicted();
        uint256 goneAt = HEADER + 2 + u16(handover, HEADER);
        uint256 comeAt = goneAt + 2 + 2 * u16(handover, goneAt);
        uint256 hashAt = comeAt + 2 + 98 * u16(handover, comeAt);
        if (handover.length < hashAt + 32 || ys.length != 48 + 96 * u16(handover, comeAt)) {
            revert Malformed("wrong length");
        }
        uint256 number = checkHandover(handover[:HEADER], handover[HEADER + 2:goneAt], ys[:48]);
        Key[] memory keys = Keys.readRoster(committees[number - 1].roster);
        keys = changed(keys, handover[goneAt + 2:comeAt], handover[comeAt + 2:hashAt], ys[48:]);
        bytes32 changes = bytes32(handover[hashAt:hashAt + 32]);
        if (handover.length > hashAt + 32 && tagged("changes", handover[hashAt + 32:]) != changes) {
            revert Invalid("not this handover's changes");
        }
        install(number, handover[:HEADER], keys, changes);
    }

    /// @notice How many handovers the contract has followed.
    function handovers() external view returns (uint256) {
        return committees.length - 1;
    }

    /// @notice When a round is due, in milliseconds of Unix time.
    function dueMs(uint256 round) public view returns (uint256) {
        return START_MS + round * PERIOD_MS;
    }

    /// @dev Steps 5 to 8 of section 4, for a header that is followed by its certificate.
    function accept(bytes calldata signed, bytes calldata y) private {
        if (bytes32(signed) != CHAIN) revert Invalid("another chain");
        uint64 epoch = epochOf(signed);
        uint256 newest = committees.length - 1;
        uint256 next = known[bytes32(signed[40:72])]; // the number of its committee's successor
        if (next == 0 && epoch >= committees[newest].firstEpoch + CAP) revert Unknown();
        uint256 end = next == 0 || next > newest ? type(uint256).max : committees[next].firstEpoch;
        if (next == 0 || epoch >= end) revert Invalid("not this epoch's committee");
        bytes32 pair = keccak256(signed);
        if (!certified[pair]) {
            checkCertificate(committees[next - 1], signed[:HEADER], signed[HEADER:], y);
            certified[pair] = true;
        }
        if (bytes32(signed[72:104]) != (uint256(epoch) + 1 == end ? committees[next].id : bytes32(signed[40:72]))) {
            if (next > newest) revert Unknown();
            revert Invalid("not the next epoch's committee");
        }
        settle(epoch, bytes32(signed[136:168]));
    }

    /// @dev A root fixes all of an epoch's values, so holding on to the first leaves each round only one.
    function settle(uint64 epoch, bytes32 root) private {
        if (roots[epoch] == 0) roots[epoch] = root;
        if (roots[epoch] != root) revert Invalid("the epoch has given other values");
        if (epoch >= acceptedEpochs) acceptedEpochs = epoch + 1;
    }

    /// @dev Steps 5 and 8 of section 11. A conflict is stored, and so must not revert.
    function install(uint256 number, bytes calldata header, Key[] memory keys, bytes32 changes) private {
        uint64 firstEpoch = epochOf(header) + 1;
        bytes32 id = tagged("committee", abi.encodePacked(header[40:72], firstEpoch, keysHash(keys), changes));
        if (id != bytes32(header[72:104])) revert Invalid("not the header's committee");
        if (number < committees.length && committees[number].id == id) return;
        if (number < committees.length && block.timestamp >= finalAt[number]) revert Invalid("its rival is final");
        if (number < committees.length || acceptedEpochs >= firstEpoch) {
            conflicted = true;
            emit Conflict(id);
            return;
        }
        committees.push(Committee(id, firstEpoch, Keys.saveRoster(keys)));
        known[id] = committees.length;
        finalAt[number] = block.timestamp + CONTEST; // and not by its epoch, which a forger chooses
        emit Handover(number, id, firstEpoch);
    }

    /// @dev Steps 3, 4 and 7 of section 11.
    function changed(
        Key[] memory old,
        bytes calldata gone,
        bytes calldata come,
        bytes calldata ys
    ) private returns (Key[] memory keys) {
        for (uint256 i = 0; i < gone.length; i += 2) {
            if (u16(gone, i) >= (i + 2 < gone.length ? u16(gone, i + 2) : old.length)) revert Invalid("old numbers");
        }
        Key[] memory fresh = newKeys(old, come, ys);
        keys = new Key[](old.length - gone.length / 2 + fresh.length);
        if (keys.length < 4 || keys.length > 1024) revert Invalid("the committee's size");
        for (uint256 i = 0; i < come.length; i += 98) {
            if (u16(come, i) >= (i + 98 < come.length ? u16(come, i + 98) : keys.length)) revert Invalid("new numbers");
            keys[u16(come, i)] = fresh[i / 98];
        }
        uint256 free = 0;
        for (uint256 i = 0; i < old.length; ++i) {
            if (gone.length > 0 && u16(gone, 0) == i) {
                gone = gone[2:];
                continue;
            }
            while (Key.unwrap(keys[free]) != 0) ++free;
            keys[free] = old[i];
        }
    }

    function newKeys(Key[] memory old, bytes calldata come, bytes calldata ys) private returns (Key[] memory) {
        (, bytes32[] memory taken) = Keys.compressed(old);
        bytes[] memory points = new bytes[](come.length / 98);
        bytes32[] memory seen = new bytes32[](2 * (old.length + points.length));
        for (uint256 i = 0; i < old.length; ++i) insert(seen, taken[i]);
        for (uint256 i = 0; i < points.length; ++i) {
            bytes calldata key = come[98 * i + 2:98 * i + 98];
            if (!insert(seen, keccak256(key))) revert Invalid("a key is not new");
            points[i] = bytes.concat(key, ys[96 * i:96 * i + 96]);
        }
        return Keys.shelve(points);
    }

    /// @dev Steps 1 and 2 of section 11. It returns the number of the committee that the handover brings in.
    function checkHandover(
        bytes calldata header,
        bytes calldata certificate,
        bytes calldata y
    ) private view returns (uint256 number) {
        if (bytes32(header) != CHAIN) revert Invalid("another chain");
        number = known[bytes32(header[40:72])];
        if (number == 0) revert Unknown();
        if (bytes32(header[40:72]) == bytes32(header[72:104])) revert Invalid("no new committee");
        checkCertificate(committees[number - 1], header, certificate, y);
        if (epochOf(header) >= (END_MS - START_MS) / PERIOD_MS / ROUNDS) revert Invalid("after the last round");
    }

    /// @dev Steps 1 to 4 of section 4, for a header that names this chain and committee.
    function checkCertificate(
        Committee storage committee,
        bytes calldata header,
        bytes calldata certificate,
        bytes calldata y
    ) private view {
        uint256 epoch = epochOf(header);
        if (committee.roster == address(0)) revert Unknown();
        if (epoch < committee.firstEpoch) revert Invalid("not this epoch's committee");
        Key[] memory keys = Keys.readRoster(committee.roster);
        uint256 split = (keys.length + 7) / 8;
        if (certificate.length != split + 48) revert Malformed("the certificate's length");
        if (bytes32(header[40:72]) != bytes32(header[72:104]) && (epoch + 1) % CAP != 0) {
            revert Invalid("a handover within a block");
        }
        bytes memory message = Curve.hashToG1(header, "tallyglass/v1/certificate/BLS12381G1_XMD:SHA-256_SSWU_RO_");
        bytes memory signature = Curve.g1(bytes.concat(certificate[split:], y));
        if (!Curve.pairs(signature, message, Keys.sum(keys, certificate[:split]))) revert Invalid("the signature");
    }

    function rootOf(bytes calldata round) private view returns (bytes32 node) {
        uint256 position = (uint64(bytes8(round)) - 1) % ROUNDS;
        node = tagged("leaf", bytes.concat(round[:8], round[56:152]));
        for (uint256 k = 0; k < DEPTH; ++k) {
            bytes32 other = bytes32(round[152 + 32 * k:]);
            node = tagged("node", (position >> k) & 1 == 0 ? bytes.concat(node, other) : bytes.concat(other, node));
        }
    }

    function keysHash(Key[] memory keys) private view returns (bytes32) {
        (bytes memory joined, ) = Keys.compressed(keys);
        return tagged("certificate-keys", joined);
    }

    /// @dev Puts a hash in an open-addressed table, and reports whether it was new.
    function insert(bytes32[] memory table, bytes32 id) private pure returns (bool) {
        uint256 i = uint256(id) % table.length;
        for (; table[i] != 0; i = (i + 1) % table.length) if (table[i] == id) return false;
        table[i] = id;
        return true;
    }

    function epochOf(bytes calldata header) private pure returns (uint64) {
        return uint64(bytes8(header[32:40]));
    }

    function u16(bytes calldata data, uint256 offset) private pure returns (uint256) {
        if (data.length < offset + 2) revert Malformed("cut short");
        return uint16(bytes2(data[offset:offset + 2]));
    }
}
