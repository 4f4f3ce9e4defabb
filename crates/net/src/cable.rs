//! A process's network cable.

use tokio::sync::watch;

/// While it is unplugged no frame comes in or goes out, and no connection is made. Peers are told nothing, as in a real
/// partition: they only stop hearing heartbeats.
#[derive(Clone, Debug)]
pub struct Cable(watch::Sender<bool>);

impl Default for Cable {
    fn default() -> Self {
        Self(watch::Sender::new(true))
    }
}

impl Cable {
    /// Plugs it in, or pulls it out.
    pub fn set_plugged(&self, plugged: bool) {
        self.0.send_replace(plugged);
    }

    /// Whether traffic passes.
    pub fn is_plugged(&self) -> bool {
        *self.0.borrow()
    }

    /// Waits until traffic passes.
    pub async fn plugged(&self) {
        if !self.is_plugged() {
            // This fails only once the sender is gone, and `self` is the sender.
            let _ = self.0.subscribe().wait_for(|&plugged| plugged).await;
        }
    }
}
