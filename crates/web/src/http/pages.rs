//! The web pages, which are part of the program. They hold no secret, and may fetch nothing from elsewhere.

use axum::http::{HeaderValue, header};
use axum::{Router, response::Response, routing::get};

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

pub fn trader() -> Router {
    site(include_str!("../../web/trader.html"), include_str!("../../web/trader.js"))
}

pub fn maker() -> Router {
    site(include_str!("../../web/maker.html"), include_str!("../../web/maker.js"))
}

pub fn console() -> Router {
    site(include_str!("../../web/console.html"), include_str!("../../web/console.js"))
}

fn site(page: &'static str, script: &'static str) -> Router {
    let files = [
        ("/", HTML, page),
        ("/page.js", SCRIPT, script),
        ("/common.js", SCRIPT, include_str!("../../web/common.js")),
        ("/daemon.js", SCRIPT, include_str!("../../web/daemon.js")),
        ("/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
        ("/mark.svg", "image/svg+xml", include_str!("../../web/mark.svg")),
    ];
    let add = |routes: Router, (path, kind, text): (_, &'static str, &'static str)| {
        routes.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    };
    files.into_iter().fold(Router::new(), add)
}

/// Tells browsers to load nothing from other sites, to let none frame the page, and to keep no copy.
pub async fn confine(mut response: Response) -> Response {
    let headers = [
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
        ),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
