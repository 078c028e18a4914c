import asyncio


def test_a_branch_that_waits_for_its_turn_uses_up_no_attempt(async_client):
    async def main():
        full, ran = asyncio.Event(), []

        async def function(tx):
            ran.append(tx.branch)
            if len(ran) == 140:
                return
            if len(ran) == 128:
                full.set()
            await full.wait()
            raise ValueError("it has lost")

        await async_client.run(
            function, id="race", branches=140, max_attempts=1, begin_first=True, scope=["prize"], timeout=60
        )

    asyncio.run(main())
