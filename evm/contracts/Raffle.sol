// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Beacon, tagged} from "./Beacon.sol";

/// @notice A number from 1 to sides, which is what "tallyglass game dice" gives for the same round and label.
function die(bytes32 chain, uint64 round, bytes32 value, string memory label, uint64 sides) pure returns (uint64) {
    bytes32 key = tagged("game-round", abi.encodePacked(chain, round, value));
    bytes32 seed = tagged("game", abi.encodePacked(key, uint64(4), "dice", uint64(bytes(label).length), label, sides));
    uint64 word;
    uint64 i = 0;
    do {
        word = uint64(bytes8(tagged("stream", abi.encodePacked(seed, i / 4)) << (64 * (i % 4))));
        ++i;
    } while (word >= 2 ** 64 - (2 ** 64 % uint256(sides)));
    return 1 + (word % sides);
}

/// @title An example: a raffle whose winner takes the stakes
/// @notice Its round is fixed when it is made, and anybody can bring that round. So nobody can choose among results.
contract Raffle {
    /// @dev Entries must be final before anybody knows the round. Ethereum usually needs a quarter of an hour.
    uint256 private constant MARGIN = 30 minutes;

    Beacon public immutable BEACON;
    uint256 public immutable PRICE;
    uint256 public immutable CLOSES;
    uint64 public immutable ROUND;

    /// @notice The die's label. No other raffle has it, so those that share a round still draw apart.
    string public label;
    address[] public entrants;
    address public winner;
    mapping(address entrant => uint256 paid) private stakes;

    event Drawn(address indexed winner, uint64 ticket);

    error Refused(string why);

    constructor(Beacon beacon, uint256 price, uint256 closes) {
        (BEACON, PRICE, CLOSES) = (beacon, price, closes);
        ROUND = uint64(((closes + MARGIN) * 1000 - beacon.START_MS()) / beacon.PERIOD_MS() + 2);
        bytes32 id = keccak256(abi.encode(block.chainid, address(this)));
        bytes memory letters = new bytes(id.length);
        for (uint256 i = 0; i < id.length; ++i) letters[i] = bytes1(uint8(bytes1("a")) + (uint8(id[i]) % 26));
        label = string.concat("raffle ", string(letters));
    }

    function enter() external payable {
        if (block.timestamp >= CLOSES) revert Refused("the raffle has closed");
        if (msg.value != PRICE) revert Refused("not the price");
        entrants.push(msg.sender);
        stakes[msg.sender] += msg.value;
    }

    function draw(bytes calldata round, bytes calldata ys) external {
        if (block.timestamp < CLOSES || entrants.length == 0 || winner != address(0)) revert Refused("no draw is due");
        (uint64 number, bytes32 value) = BEACON.verify(round, ys);
        if (number != ROUND) revert Refused("another round");
        uint64 ticket = die(BEACON.CHAIN(), number, value, label, uint64(entrants.length));
        winner = entrants[ticket - 1];
        emit Drawn(winner, ticket);
    }

    function collect() external {
        if (msg.sender != winner) revert Refused("not the winner");
        pay(address(this).balance);
    }

    /// @notice Gives the caller's stakes back once the beacon's contract has stopped, and so no draw can come.
    /// A refund after a timeout would pay the losers for holding the draw back.
    function refund() external {
        if (winner != address(0) || !BEACON.conflicted()) revert Refused("no refund is due");
        uint256 owed = stakes[msg.sender];
        stakes[msg.sender] = 0;
        pay(owed);
    }

    function pay(uint256 amount) private {
        (bool paid, ) = msg.sender.call{value: amount}("");
        if (!paid) revert Refused("the payment failed");
    }
}
