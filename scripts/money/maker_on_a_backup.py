"""A maker is pulled, and is put back from a backup from before that. It must halt, and must not after a mere crash."""
from venue import *

with Venue(slot_ms=2000) as venue:
    def halt_after_a_start():
        venue.start_daemon("maker", "maker")
        venue.until("the maker", lambda: venue.monitor("maker", "/health").strip() == "ok")
        time.sleep(24)
        halted = venue.api("maker", "/v1/rules")["halted"]
        say(f"halted: {halted}")
        return halted

    venue.open()
    venue.feed()
    time.sleep(8)
    venue.kill("maker")
    shutil.copytree("maker/data", "backup")
    time.sleep(9)
    assert not halt_after_a_start()
    venue.run("rule pull --daemon maker", check=True)
    venue.kill("maker")
    shutil.rmtree("maker/data")
    shutil.copytree("backup", "maker/data")
    assert halt_after_a_start(), "it quotes again"
    venue.run("rule reset --daemon maker", check=True)
    venue.kill("maker")
    assert not halt_after_a_start()
