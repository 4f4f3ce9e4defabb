use std::fmt::Display;

/// Why a transaction would change nothing if it were applied now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It is wrong, and its author must change it.
    #[error("{0}")]
    Invalid(String),
    /// It has been applied already, or its moment has passed. There is nothing more to do.
    #[error("{0}")]
    Obsolete(&'static str),
    /// It may be applied later.
    #[error("{0}")]
    Early(&'static str),
}

impl Rejection {
    /// Whether it is useless to submit the transaction again.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Early(_))
    }

    pub(crate) fn invalid(reason: impl Display) -> Self {
        Self::Invalid(reason.to_string())
    }
}

pub(crate) type Checked<T = ()> = Result<T, Rejection>;

pub(crate) fn valid_if(holds: bool, otherwise: &str) -> Checked {
    if holds { Ok(()) } else { Err(Rejection::invalid(otherwise)) }
}

pub(crate) fn obsolete_if(holds: bool, reason: &'static str) -> Checked {
    if holds { Err(Rejection::Obsolete(reason)) } else { Ok(()) }
}

pub(crate) fn early_if(holds: bool, reason: &'static str) -> Checked {
    if holds { Err(Rejection::Early(reason)) } else { Ok(()) }
}
