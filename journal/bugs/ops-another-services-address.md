# A store at `gs://` was taken for a folder

**Who found it, and how it showed.** Outside testing of the operator's tools. With `store = "gs://bucket/a"`, an archive wrote to the local folder `gs:/bucket/a`, and was healthy.

**Cause.** Whatever did not begin with `s3://` was a path.

**Fix.** Any other location with `://` in it is refused.

**Test.** `another_services_address_is_not_taken_for_a_folder`.

**Cost.** An archive that has run so must be given the folder's real name.
