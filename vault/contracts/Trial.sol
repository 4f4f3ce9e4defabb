// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

/// For trial chains only: anybody can mint it, and make it misbehave as real tokens do.
contract TrialToken is ERC20("Trial token", "TRIAL") {
    mapping(address => bool) private _isBlocked;
    uint256 private _fee;
    address private _callee;
    bytes private _call;
    string private _ticker = "TRIAL";
    uint8 private _decimals = 18;

    error Blocked();

    function describe(string calldata newSymbol, uint8 newDecimals) external {
        (_ticker, _decimals) = (newSymbol, newDecimals);
    }

    function symbol() public view override returns (string memory) {
        return _ticker;
    }

    function decimals() public view override returns (uint8) {
        return _decimals;
    }

    function mint(address to, uint256 value) external {
        _mint(to, value);
    }

    function setBlocked(address who, bool isBlocked) external {
        _isBlocked[who] = isBlocked;
    }

    function setFee(uint256 fee) external {
        _fee = fee;
    }

    /// The next transfer makes this call, and fails if that does.
    function callBack(address callee, bytes calldata data) external {
        (_callee, _call) = (callee, data);
    }

    function _update(address from, address to, uint256 value) internal override {
        require(!_isBlocked[to], Blocked());
        super._update(from, to, value);
        if (_fee != 0) super._update(to, address(0), _fee);
        address callee = _callee;
        delete _callee;
        if (callee != address(0)) Address.functionCall(callee, _call);
    }
}

/// The least that a custodian's contract wallet does.
contract TrialWallet {
    address private immutable OWNER;

    constructor(address owner) {
        OWNER = owner;
    }

    function isValidSignature(bytes32 digest, bytes calldata signature) external view returns (bytes4) {
        return ECDSA.recoverCalldata(digest, signature) == OWNER ? this.isValidSignature.selector : bytes4(0);
    }
}
