// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice The input is not in the specified shape.
error Malformed(string why);
/// @notice The input is well formed, and false.
error Invalid(string why);

/// @title BLS12-381 on the precompiles of EIP-2537
/// @notice The beacon's points are compressed, and a square root is dear here. So the caller also gives each y,
/// in the order of x's bytes. The precompiles see that it is on the curve, and this library that it is the named root.
library Curve {
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G1 = address(0x10);
    address private constant MODEXP = address(0x05);

    bytes private constant MODULUS =
        hex"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    uint256 private constant HALF_HIGH = 0x0d0088f51cbff34d258dd3db21a5d66b;
    uint256 private constant HALF_LOW = 0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555;
    uint256 private constant NO_FLAGS = (1 << 125) - 1;

    /// @dev The specification's h, and the negated generator of G2, as the precompiles take them.
    bytes internal constant H =
        hex"0000000000000000000000000000000001ce97f6eec983ed67d8c2e698938fcf"
        hex"96c9a39614cbd9aa224fce478376b35e0f67d3acac8e5bb035735eb451c41305"
        hex"0000000000000000000000000000000000dd539aa4505380fcef023e8f4062a7"
        hex"83a3ae1263a144a6d511b72d179182eeda9c7e3cc64fd25d2bb8ef92db604b09";
    bytes private constant MINUS_G2 =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000d1b3cc2c7027888be51d9ef691d77bc"
        hex"b679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"0000000000000000000000000000000013fa4d4a0ad8b1ce186ed5061789213d"
        hex"993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    /// @dev Takes 96 bytes: a compressed point, and its y.
    function g1(bytes memory point) internal pure returns (bytes memory) {
        uint256[2] memory x = coordinate(point, 0);
        uint256[2] memory y = coordinate(point, 48);
        x[0] = withoutFlags(x[0], flagsOf(y[0], y[1]));
        return abi.encode(x, y);
    }

    /// @dev Takes 192 bytes: a compressed point, and its y. Each has its imaginary part first.
    function g2(bytes memory point) internal pure returns (bytes memory) {
        uint256[2] memory x1 = coordinate(point, 0);
        uint256[2] memory y1 = coordinate(point, 96);
        uint256[2] memory y0 = coordinate(point, 144);
        x1[0] = withoutFlags(x1[0], flagsOfG2(y0[0], y0[1], y1[0], y1[1]));
        return abi.encode(coordinate(point, 48), x1, y0, y1);
    }

    function addG2(bytes memory a, bytes memory b) internal view returns (bytes memory) {
        return run(G2_ADD, bytes.concat(a, b), 256);
    }

    /// @dev Whether e(signature, g2) = e(message, key). The precompile also tests each point's subgroup.
    function pairs(bytes memory signature, bytes memory message, bytes memory key) internal view returns (bool) {
        return abi.decode(run(PAIRING, bytes.concat(signature, MINUS_G2, message, key), 32), (bool));
    }

    /// @dev hash_to_curve of RFC 9380, in the suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
    function hashToG1(bytes memory message, bytes memory domain) internal view returns (bytes memory) {
        domain = abi.encodePacked(domain, uint8(domain.length));
        bytes32 start = sha256(abi.encodePacked(new bytes(64), message, uint16(128), uint8(0), domain));
        bytes32 low;
        bytes memory points;
        for (uint8 i = 1; i < 4; i += 2) {
            bytes32 high = sha256(abi.encodePacked(start ^ low, i, domain));
            low = sha256(abi.encodePacked(start ^ high, i + 1, domain));
            bytes memory reduced = run(MODEXP, bytes.concat(abi.encode(64, 1, 48, high, low), hex"01", MODULUS), 48);
            points = bytes.concat(points, run(MAP_TO_G1, bytes.concat(bytes16(0), reduced), 128));
        }
        return run(G1_ADD, points, 128);
    }

    /// @dev Takes the words of y's real part, and then of its imaginary part.
    function flagsOfG2(uint256 high0, uint256 low0, uint256 high1, uint256 low1) internal pure returns (uint256) {
        return high1 | low1 == 0 ? flagsOf(high0, low0) : flagsOf(high1, low1);
    }

    /// @dev The top three bits of x say: compressed, not the identity, and whether y is the larger root.
    function flagsOf(uint256 high, uint256 low) private pure returns (uint256) {
        bool larger = high > HALF_HIGH || (high == HALF_HIGH && low > HALF_LOW);
        return uint256(larger ? 5 : 4) << 125;
    }

    function withoutFlags(uint256 high, uint256 flags) private pure returns (uint256) {
        if (high & ~NO_FLAGS != flags) revert Invalid("not a point, or not its y");
        return high & NO_FLAGS;
    }

    function coordinate(bytes memory point, uint256 offset) private pure returns (uint256[2] memory words) {
        assembly ("memory-safe") {
            let start := add(add(point, 32), offset)
            mstore(words, shr(128, mload(start)))
            mstore(add(words, 32), mload(add(start, 16)))
        }
    }

    /// @dev On a chain without the precompiles a call succeeds and gives nothing, so the size is checked.
    function run(address precompile, bytes memory input, uint256 size) private view returns (bytes memory) {
        (bool done, bytes memory output) = precompile.staticcall(input);
        if (!done || output.length != size) revert Invalid("not a point, or no EIP-2537");
        return output;
    }
}
