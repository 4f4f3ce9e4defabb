//! How the genesis file and an estate spell keys and accounts.

#![allow(missing_docs, reason = "serde names the functions")]

/// A key or proof, as the hex of its encoding.
pub mod hex {
    use borsh::{BorshDeserialize, BorshSerialize};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &impl BorshSerialize, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(qm_primitives::encode(value)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: BorshDeserialize>(deserializer: D) -> Result<T, D::Error> {
        let bytes = hex::decode(<String as Deserialize>::deserialize(deserializer)?).map_err(D::Error::custom)?;
        borsh::from_slice(&bytes).map_err(|_| D::Error::custom("a key or proof has the wrong length"))
    }
}

/// Some keys, each as hex.
pub mod hex_list {
    use qm_primitives::VerifyingKey;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Key(#[serde(with = "super::hex")] VerifyingKey);

    pub fn serialize<S: Serializer>(keys: &[VerifyingKey], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(keys.iter().copied().map(Key))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<VerifyingKey>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(|Key(key)| key).collect())
    }
}

/// A long list, one item to a line.
pub mod lines {
    use serde::ser::Error;
    use serde::{Serialize, Serializer};
    use serde_json::value::to_raw_value;

    pub fn serialize<S: Serializer>(
        items: impl IntoIterator<Item: Serialize>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let lines = items.into_iter().map(|item| to_raw_value(&item));
        lines.collect::<Result<Vec<_>, _>>().map_err(S::Error::custom)?.serialize(serializer)
    }
}

/// Accounts, one to a line.
pub mod accounts {
    use qm_market::Balances;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::AccountKeys;

    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Line<K, B> {
        keys: K,
        balances: B,
    }

    pub fn serialize<S: Serializer>(accounts: &[(AccountKeys, Balances)], serializer: S) -> Result<S::Ok, S::Error> {
        super::lines::serialize(accounts.iter().map(|(keys, balances)| Line { keys, balances }), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(AccountKeys, Balances)>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(|Line { keys, balances }| (keys, balances)).collect())
    }
}
