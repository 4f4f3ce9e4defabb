//! What browsers and programs reach over HTTP.
//!
//! | to | use |
//! | --- | --- |
//! | offer a desk or a maker over HTTP and WebSocket | [`http`] |
//! | show the public ledger | [`Console`] |
//! | tell what is wrong with a venue | [`health`] |

mod console;
pub mod health;
pub mod http;

pub use console::Console;
