// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Curve, Invalid, Malformed} from "./Curve.sol";

/// @notice Where a member's key lies: a shelf's address, and then 16 bits of offset.
type Key is uint176;

/// @title Members' certificate keys, kept as code
/// @notice Code is far cheaper to read than storage. A shelf is a contract whose code is a STOP and then data, so it
/// can never change. A key takes 256 bytes of one, in the precompiles' form. A roster is a shelf that lists keys.
library Keys {
    uint256 private constant SIZE = 256;
    uint256 private constant PER_SHELF = 95;
    uint256 private constant PLACE = 22;

    /// @dev Takes each key's 96 compressed bytes, followed by its y.
    function shelve(bytes[] memory points) internal returns (Key[] memory keys) {
        keys = new Key[](points.length);
        bytes memory identity = new bytes(SIZE);
        for (uint256 first = 0; first < points.length; first += PER_SHELF) {
            uint256 count = points.length - first < PER_SHELF ? points.length - first : PER_SHELF;
            bytes memory data = new bytes(count * SIZE);
            for (uint256 i = 0; i < count; ++i) {
                // Adding the identity shows that y is on the curve. A false one would spoil the key for good.
                bytes memory point = Curve.addG2(Curve.g2(points[first + i]), identity);
                assembly ("memory-safe") {
                    mcopy(add(add(data, 32), mul(i, SIZE)), add(point, 32), SIZE)
                }
            }
            uint176 shelf = uint176(uint160(store(data))) << 16;
            for (uint256 i = 0; i < count; ++i) keys[first + i] = Key.wrap(shelf | uint16(1 + i * SIZE));
        }
    }

    function saveRoster(Key[] memory keys) internal returns (address) {
        bytes memory data = new bytes(keys.length * PLACE + 32);
        for (uint256 i = 0; i < keys.length; ++i) {
            Key key = keys[i];
            assembly ("memory-safe") {
                mstore(add(add(data, 32), mul(i, PLACE)), shl(80, key))
            }
        }
        assembly ("memory-safe") {
            mstore(data, sub(mload(data), 32))
        }
        return store(data);
    }

    function readRoster(address roster) internal view returns (Key[] memory keys) {
        bytes memory data = roster.code;
        keys = new Key[](data.length / PLACE);
        for (uint256 i = 0; i < keys.length; ++i) {
            assembly ("memory-safe") {
                mstore(add(add(keys, 32), mul(i, 32)), shr(80, mload(add(add(data, 33), mul(i, PLACE)))))
            }
        }
    }

    /// @dev Adds up the keys that a certificate's bitmap names, which must be exactly a quorum.
    function sum(Key[] memory keys, bytes calldata bitmap) internal view returns (bytes memory total) {
        total = new bytes(2 * SIZE); // the sum so far, and the next key
        uint256 signers = 0;
        bool done = true;
        for (uint256 i = 0; i < 8 * bitmap.length; ++i) {
            if ((uint8(bitmap[i >> 3]) >> (i & 7)) & 1 == 0) continue;
            if (i >= keys.length) revert Invalid("a signer is no member");
            Key key = keys[i];
            ++signers;
            assembly ("memory-safe") {
                extcodecopy(shr(16, key), add(total, 288), and(key, 0xffff), SIZE)
                done := and(done, staticcall(gas(), 0x0d, add(total, 32), 512, add(total, 32), SIZE))
            }
        }
        if (!done || signers != keys.length - (keys.length - 1) / 3) revert Invalid("the signers are not a quorum");
        assembly ("memory-safe") {
            mstore(total, SIZE)
        }
    }

    /// @dev The keys in their compressed form, joined, and a hash of each.
    function compressed(Key[] memory keys) internal view returns (bytes memory joined, bytes32[] memory ids) {
        (joined, ids) = (new bytes(96 * keys.length), new bytes32[](keys.length));
        uint256[8] memory point;
        for (uint256 i = 0; i < keys.length; ++i) {
            Key key = keys[i];
            assembly ("memory-safe") {
                extcodecopy(shr(16, key), point, and(key, 0xffff), SIZE)
            }
            uint256 top = point[2] | Curve.flagsOfG2(point[4], point[5], point[6], point[7]);
            assembly ("memory-safe") {
                let to := add(add(joined, 32), mul(i, 96))
                mstore(to, shl(128, top))
                mstore(add(to, 16), mload(add(point, 96)))
                mcopy(add(to, 48), add(point, 16), 48)
                mstore(add(add(ids, 32), mul(i, 32)), keccak256(to, 96))
            }
        }
    }

    function store(bytes memory data) private returns (address shelf) {
        // These ten bytes of code return all that follows them.
        bytes memory code = abi.encodePacked(hex"61", uint16(data.length + 1), hex"80600a5f395ff3", hex"00", data);
        assembly ("memory-safe") {
            shelf := create(0, add(code, 32), mload(code))
        }
        if (shelf == address(0)) revert Malformed("too little gas for the keys");
    }
}
