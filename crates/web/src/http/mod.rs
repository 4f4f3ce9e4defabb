//! A daemon's HTTP and WebSocket interface. It describes itself at `/openapi.json`.
//!
//! | what could go wrong | what stops it | where |
//! | --- | --- | --- |
//! | another user of the machine calls | a bearer token. There are no cookies, so a browser adds nothing by itself | `guard` |
//! | another user collects tokens on the port while the daemon is down | a lasting token is taken only from the users that it is for | `guard` |
//! | a colleague does more than was meant | a named token has a role, and can be revoked | `guard`, `tokens` |
//! | a web page calls from another site | its `Origin` is refused | `guard` |
//! | a web page's name is rebound to this machine | its `Host` is refused | `guard` |
//! | a caller floods | a rate for calls with the token, and a bound on connections and streams. A pull is held to none | `guard`, `serve` |
//! | a caller is slow to send or to read | deadlines. A stream that falls behind is told, and closed | `serve`, `stream` |

mod account;
mod controls;
mod extract;
mod guard;
mod half_close;
#[cfg(feature = "testing")]
pub mod lent;
mod maker;
pub(crate) mod pages;
mod parents;
mod revisions;
mod serve;
mod stream;
mod strict;
#[cfg(test)]
mod tests;
mod tokens;
mod trader;

use axum::{Json, middleware, routing::get};
use qm_api::Code;
use qm_desk::Desk;
use qm_maker::Maker;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};

pub use axum::Router;
pub use extract::parse;
pub use guard::Access;
pub use serve::{listen, listen_as, serve, serve_doors};

/// A trader's interface and page.
pub fn trader(desk: Desk, access: Access) -> Router {
    desk.govern(&access.users);
    let routes = trader::routes().merge(controls::routes()).merge(parents::routes()).merge(account::routes());
    assemble(
        routes.merge(tokens::routes()).with_state(desk),
        pages::trader(),
        trader::Api::openapi().merge_from(controls::Api::openapi()).merge_from(parents::Api::openapi()),
        access,
    )
}

/// A maker's interface and page.
pub fn maker(maker: Maker, access: Access) -> Router {
    maker.govern(&access.users);
    let routes = maker::routes().merge(account::routes()).merge(tokens::routes());
    assemble(routes.with_state(maker), pages::maker(), maker::Api::openapi(), access)
}

fn assemble(private: Router, pages: Router, mut api: utoipa::openapi::OpenApi, access: Access) -> Router {
    api.merge(account::Api::openapi());
    api.merge(tokens::Api::openapi());
    api.info.license = None;
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    api.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);

    let guard = guard::Guard::new(access);
    private
        .route_layer(middleware::from_fn_with_state(
            std::sync::Arc::new(api.paths.paths.clone()),
            strict::refuse_extras,
        ))
        .route_layer(middleware::from_fn_with_state(guard.clone(), guard::check_token))
        .merge(pages)
        .route("/openapi.json", get(async || Json(api)))
        .fallback(async || Code::UnknownPath.because("this daemon has no such path: see /openapi.json"))
        .method_not_allowed_fallback(async || {
            Code::WrongMethod.because("that path takes other methods: see /openapi.json")
        })
        .layer(middleware::from_fn_with_state(guard, guard::check_site))
        .layer(middleware::map_response(pages::confine))
}
