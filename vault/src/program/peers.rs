//! Asks members what they have signed.

use std::time::Duration;

use alloy::transports::http::reqwest::{Client, StatusCode, redirect};
use anyhow::{Result, ensure};
use qm_vault::Signed;
use tokio::task::JoinSet;

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const LONGEST_ANSWER: usize = 32 << 20;

pub struct Peers {
    addresses: Vec<String>,
    client: Client,
    /// Those that did not answer when they were last asked.
    silent: Vec<String>,
}

impl Peers {
    pub fn new(addresses: Vec<String>) -> Result<Self> {
        let client = Client::builder().no_proxy().redirect(redirect::Policy::none()).timeout(ANSWER_WITHIN).build()?;
        Ok(Self { addresses, client, silent: Vec::new() })
    }

    /// Asks all at once, and gives the answers by address.
    pub async fn ask(&mut self) -> Vec<(String, Vec<Signed>)> {
        let (mut asked, mut answers) = (JoinSet::new(), Vec::new());
        for peer in self.addresses.iter().cloned() {
            let client = self.client.clone();
            asked.spawn(async move { (ask(&client, &peer).await, peer) });
        }
        self.silent.clear();
        for (answer, peer) in asked.join_all().await {
            match answer {
                Ok(signed) => answers.push((peer, signed)),
                Err(_) => self.silent.push(peer),
            }
        }
        self.silent.sort();
        answers
    }

    /// What the member at this address says is wrong, if it answers.
    pub async fn troubles_of(&self, member: &str) -> Vec<String> {
        let answer = self.client.get(format!("http://{member}/health")).send().await;
        let Some(answer) = answer.ok().filter(|it| it.status() == StatusCode::SERVICE_UNAVAILABLE) else {
            return Vec::new();
        };
        answer.text().await.unwrap_or_default().lines().map(Into::into).collect()
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        self.silent.iter().map(|peer| format!("the member at {peer} does not answer"))
    }
}

async fn ask(client: &Client, peer: &str) -> Result<Vec<Signed>> {
    let (mut answer, mut body) =
        (client.get(format!("http://{peer}/signed")).send().await?.error_for_status()?, Vec::new());
    while let Some(chunk) = answer.chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= LONGEST_ANSWER, "the answer is too long");
    }
    Ok(serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>()?)
}
