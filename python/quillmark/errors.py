"""What a call can raise."""


class QuillmarkError(Exception):
    """Any of the errors below."""


class Refused(QuillmarkError):
    """The daemon refused. `code` is its word for why, such as `over_limit`, and `message` says what to change."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code, self.message = code, message

    def __str__(self) -> str:
        return self.message


class Unreachable(QuillmarkError):
    """The daemon could not be reached, and nothing was done."""


class InDoubt(QuillmarkError):
    """It may have traded: a call got no answer, or its `id` is in use. Send nothing in its place under another id."""

    def __init__(self, message: str, id: str | None = None) -> None:
        super().__init__(message)
        self.id = id
