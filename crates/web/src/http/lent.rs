//! A daemon's own paths in front of a [lent](Lent) office, with no socket and no guard.
#![allow(clippy::unwrap_used, missing_docs, reason = "it is for tests")]

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use qm_account::Office;
use qm_account::line::Line;
use qm_account::office::lent::Lent;
use qm_api::Problem;
use qm_desk::Blotter;
use qm_maker::Quoter;
use serde::de::DeserializeOwned;

use super::stream::Streamed;
use super::{account, controls, maker, parents, trader};

pub struct Door<K> {
    paths: TowerToHyperService<Router>,
    lent: Lent<K>,
}

impl Door<Blotter> {
    pub fn of_trader(line: &Line) -> Self {
        Self::new(line, trader::routes().merge(controls::routes()).merge(parents::routes()))
    }
}

impl Door<Quoter> {
    pub fn of_maker(line: &Line) -> Self {
        Self::new(line, maker::routes())
    }
}

impl<K: Streamed> Door<K> {
    fn new(line: &Line, own: Router<Office<K>>) -> Self {
        let lent = Lent::new(line);
        Self { paths: TowerToHyperService::new(own.merge(account::routes()).with_state(lent.office.clone())), lent }
    }

    pub fn get<T: DeserializeOwned>(&mut self, keeper: &mut K, line: &mut Line, path: &str) -> Result<T, Problem> {
        let response = self.paths.call(Request::get(format!("/v1/{path}")).body(Body::empty()).unwrap());
        self.lent.answer(keeper, line, async {
            let (head, body) = response.await.unwrap().into_parts();
            let json = to_bytes(body, usize::MAX).await.unwrap();
            match head.status.is_success() {
                true => Ok(serde_json::from_slice(&json).expect(path)),
                false => Err(serde_json::from_slice(&json).expect(path)),
            }
        })
    }
}
