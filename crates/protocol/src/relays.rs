//! How many relays a venue needs, and how many callers each must have room for.

/// The most traders that a venue may have room for, for each relay. Every trader links to two.
pub const TRADERS_A_RELAY: u32 = 8_192;
/// With no more than this, a relay sends a slot's outcomes in a few tens of milliseconds.
pub const ADVISED_TRADERS_A_RELAY: u32 = 2_500;

/// Every relay has room for so many guests, however small its venue.
const LEAST_GUESTS: usize = 16_384;
/// For auditors, consoles and standby daemons.
const OTHER_GUESTS: usize = 2_048;

/// The fewest relays that a venue with room for so many traders may have.
pub fn least_relays(traders: u32) -> usize {
    traders.div_ceil(TRADERS_A_RELAY).max(2) as usize
}

/// How many guests a relay takes by default: its share of the accounts, even if the venue is down to its fewest relays
/// and half of those have failed.
pub fn usual_guests(traders: u32, makers: u16) -> usize {
    let (accounts, working) = (traders as usize + usize::from(makers), least_relays(traders).div_ceil(2));
    ((2 * accounts).div_ceil(working).min(accounts) + OTHER_GUESTS).max(LEAST_GUESTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_has_room_for_its_share_with_half_of_the_others_down() {
        let guests = [8, 16_384, 40_000, 200_000].map(|traders| usual_guests(traders, 120));
        assert_eq!(guests, [16_384, 18_552, 28_795, 32_836]);
    }
}
