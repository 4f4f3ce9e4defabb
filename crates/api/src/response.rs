//! A problem as an answer over HTTP.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};

use crate::{Code, Problem};

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.code {
            // A caller may take any 404 to mean that its order never traded.
            Code::Malformed | Code::UnknownPath => StatusCode::BAD_REQUEST,
            Code::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Code::UnknownSymbol | Code::BadPrice | Code::BadSize | Code::BadRule | Code::OverLimit => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Code::IdInUse | Code::DeskHalted | Code::TooLate => StatusCode::CONFLICT,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::Unauthorized => {
                return (StatusCode::UNAUTHORIZED, [("www-authenticate", "Bearer")], Json(self)).into_response();
            }
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::TooSlow => StatusCode::REQUEST_TIMEOUT,
            Code::TooMany => StatusCode::TOO_MANY_REQUESTS,
            Code::NotReady | Code::NotSaved | Code::Stopped => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(self)).into_response()
    }
}
